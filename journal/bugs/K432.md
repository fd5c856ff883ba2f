# K432: 20 digits in a conversation with tools ended streaming

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With a tracking number of 22 digits, the first token of a prose answer came with its last.

**Cause:** The fix of K415 made an answer provisional whenever it could have a truncated integer.

**Fix:** That check makes no answer provisional, with `tools` or with `response_format`.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** A stream can deliver the truncated digits before its error. It gets no finish reason. If the request moves, the error is `attempt_abandoned`, whose message wrongly says that the home went offline.

**Failed attempts:** None.
