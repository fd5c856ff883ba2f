# K255: Ollama drops the fields that the catalogue allows

**Status:** open

**Found by:** an independent model-run test

**Symptom:** With `--allow-field num_predict`, `num_predict: 3` gave 200 and 28 tokens. Expected: 3 tokens, or 400.

**Cause:** `translate_request` in `node/kinds/ollama_chat.py` copies only known fields, and refuses no other.

**Test:** `tests/known_issues/test_client_finds.py::test_allowed_field_reaches_ollama_or_is_refused`
