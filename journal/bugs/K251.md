# K251: llama-server ignored the bounds of a `number`

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A strict schema with a range gave 200 and a number outside it.

**Cause:** llama.cpp has a grammar only for the bounds of an integer.

**Fix:** The check of the answer in [K139](K139.md).

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** The bounds do not guide the model, so a prompt that omits them often ends in 400.

**Failed attempts:** None.
