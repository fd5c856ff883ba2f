# K2381: Responses streams with text after a tool call were stopped below a spend limit

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** Four streams with a short call and then 2,000 tokens of text all failed, with 0.4 of 20 cents billed.

**Cause:** The fix of [K2161](K2161.md) looked only at the last events, but a call holds back every later item.

**Fix:** A stop first sends the items that were held back, so their tokens are billed.

**Failed attempts:** Not stopping such a stream billed 80 cents under a limit of 20 ([K1269](K1269.md)).

**Test:** `tests/simulator/test_spend_conservation.py::test_streams_with_output_after_a_tool_call_use_the_limit`
