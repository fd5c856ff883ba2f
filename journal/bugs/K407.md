# K407: a response that ended within a call could not be continued

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** The turn after an `incomplete` response got 400, "Failed to parse tool call arguments as JSON".

**Cause:** Engines parse the arguments of each replayed call.

**Fix:** The agent sends arguments that are not JSON as `{"incomplete_arguments": TEXT}`, also for Chat Completions.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** None. A home of an earlier release still refuses the turn.

**Failed attempts:** None.
