# K2383: A stream that had delivered its whole tool call was withheld

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** A Responses stream relayed all arguments of its only call and was billed in full, but ended with the error of a withheld answer.

**Cause:** A stream that could not be stopped counted as one without a reader.

**Fix:** A stream that has relayed output is never withheld.

**Test:** `tests/router/test_running_costs.py::test_response_with_tools_is_stopped_only_before_a_tool_call`
