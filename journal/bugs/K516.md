# K516: On Ollama, a call after a stop sequence of whitespace was delivered

**Status:** fixed

**Found by:** an independent model-run test on real engines. The fix of [K505](K505.md) caused it, and it was never released.

**Symptom:** With a reasoning model that has a `TEMPLATE`, and `stop: "\n\n"`, a second call after an empty line was delivered, and 63 tokens were billed instead of 32.

**Cause:** After a call, the agent ignored every sequence of only whitespace, because a line break separates calls.

**Fix:** A sequence of several characters matches outside calls again. A single whitespace character matches once prose follows the call. Also, the removal of a marker between two line breaks no longer creates a stop sequence in the text between calls, which had dropped that text.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** By reasoning, `stop: "\n"` ends the answer after the first call if a template starts a call with a word instead of a marker or a brace.

**Failed attempts:** None.
