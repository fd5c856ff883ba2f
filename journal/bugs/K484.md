# K484: on Ollama, calls after a stop sequence were delivered

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With `tools` and a reasoning model, a second call after `Observation:` was delivered despite that `stop`, and 67 tokens were billed instead of 34. With one call, the finish reason was `stop`. It was never released.

**Cause:** Since the fix of [K451](K451.md), the agent matches `stop` in the content. Ollama's parser withholds the text after a call.

**Fix:** After a call, the agent also matches `stop` in the withheld tokens. A stopped answer with a call ends with `tool_calls`, also on llama-server.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** None.

**Failed attempts:** None.
