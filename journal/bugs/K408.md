# K408: Two managed Ollamas with one model name served the same file

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** Two GPUs with different `model_path`s both served the file that was imported last.

**Cause:** Both used the store in `engine_user`'s home directory, where a name has one file.

**Fix:** An engine whose name an earlier one uses for another file gets the subdirectory `engine-INDEX` as its store. Other homes keep their store.

**Test:** `test_one_name_for_two_files_needs_two_stores` in `tests/node/test_ollama_models.py`

**Cost:** That engine imports another copy of its file.

**Failed attempts:** None.
