# K431: a long ID in a message inflated every tool's prompt

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** On llama-server, 430 prompt tokens became 1,018, the cached prefix was lost, and a prompt that had fitted got `context_length_exceeded`.

**Cause:** The fix of K415 added 64-bit bounds to tools' schemas, which the template renders.

**Fix:** The prompt's copy of the tools gets no such bounds.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** None.

**Failed attempts:** None.
