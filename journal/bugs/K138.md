# K138: llama-server did not enforce `json_object`

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** JSON mode gave prose with status 200.

**Cause:** llama-server builds no grammar for `json_object` or an empty schema.

**Fix:** Both become the schema `{"type": "object"}`, and the answer is checked as in [K139](K139.md).

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** None.

**Failed attempts:** None.
