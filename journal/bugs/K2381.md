# K2381: Responses streams with text after a tool call were stopped below a spend limit

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** Four streams with a short call and then 2,000 tokens of text all failed, with 0.4 of 20 cents billed.

**Cause:** The fix of [K2161](K2161.md) looked only at the last events, but a call holds back every later item.

**Fix:** Such a stream is not stopped from its first call on, and so can exceed the limit ([K1269](K1269.md)).

**Test:** `tests/router/test_running_costs.py::test_response_with_tools_is_stopped_only_before_a_tool_call`
