# K138: llama-server did not enforce `json_object`

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** JSON mode gave prose with status 200.

**Cause:** llama-server builds no grammar for `json_object` or an empty schema.

**Fix:** Both become the schema `{"type": "object"}`, and the answer is checked as in [K139](K139.md).

**Test:** `tests/node/test_structured_output.py`; `tests/node/test_real_engines.py`

**Cost:** None.

**Failed attempts:** None.
