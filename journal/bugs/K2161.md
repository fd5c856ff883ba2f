# K2161: Responses streams with tools were not stopped while the model reasoned

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** Six streams of 2,200 reasoning tokens that offered a tool were billed 133 cents under a limit of 20.

**Cause:** The fix of [K2121](K2121.md) took any event but plain text for a tool call, which a Responses stream can hold back.

**Fix:** Only a tool call counts as one.

**Test:** `tests/router/test_running_costs.py::test_response_with_tools_is_stopped_only_before_a_tool_call`
