# K2161: Responses streams with tools were not stopped while the model reasoned

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** Six streams of 2,200 reasoning tokens that offered a tool were billed 133 cents under a limit of 20.

**Cause:** The fix of [K2121](K2121.md) took any event but plain text for a tool call, which a Responses stream can hold back.

**Fix:** Every open stream can be stopped ([K2381](K2381.md)).

**Test:** `tests/simulator/test_spend_conservation.py::test_streams_with_output_after_a_tool_call_use_the_limit`
