# K2383: A stream that had delivered its whole tool call was withheld

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** A Responses stream relayed all arguments of its only call and was billed in full, but ended with the error of a withheld answer.

**Cause:** A stream that could not be stopped counted as one without a reader.

**Fix:** No answer is withheld any more, and a stream that has relayed output is not refused at its commit.

**Test:** `tests/simulator/test_spend_conservation.py::test_streams_with_output_after_a_tool_call_use_the_limit`
