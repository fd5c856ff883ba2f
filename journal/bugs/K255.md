# K255: Ollama dropped the fields that the catalogue allows

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** `num_predict: 3` gave 200 and 28 tokens.

**Cause:** The translation copied only the standard fields.

**Fix:** `num_predict` becomes Ollama's option, and any other engine-specific field is refused. Most of its other options would reload the model.

**Test:** `tests/node/test_engine_fields.py`, `test_allowed_field_reaches_ollama`; `tests/node/test_engine_kinds.py`

**Cost:** None.

**Failed attempts:** None.
