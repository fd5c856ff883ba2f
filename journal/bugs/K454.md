# K454: A managed Ollama replaced the model of the owner's Ollama

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** One GPU had the owner's Ollama, and another a managed one with the same user and model name. The import replaced the owner's model in their common store.

**Cause:** The fix of [K408](K408.md) compared only managed engines.

**Fix:** A managed Ollama also gets its own store if an owner's engine that may be Ollama has its model's name. An Ollama that the configuration does not name must have another user than `engine_user`.

**Test:** `test_import_spares_the_model_of_the_owners_ollama` in `tests/node/test_ollama_models.py`

**Cost:** That engine imports another copy of its file.

**Failed attempts:** None.
