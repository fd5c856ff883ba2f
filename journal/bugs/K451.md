# K451: on Ollama, `stop` matched inside the reasoning

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** A reasoning model gave an empty answer with the finish reason `stop`.

**Cause:** Ollama matches stop sequences in the raw text, before it separates the reasoning.

**Fix:** For a model that may reason, the agent matches them itself, in the content, as for llama-server. A probe of one token gives the prompt's size, which Ollama reports only at an answer's end.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** The probe delays the first token. With a `TEMPLATE`, a stopped answer's usage omits the tokens of the reasoning tags.

**Failed attempts:** None.
