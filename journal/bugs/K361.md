# K361: a managed Ollama served the old weights after its model file changed

**Status:** fixed

**Found by:** a reading of the code by an independent model-run test, confirmed on the real Ollama

**Symptom:** After a restart with another file under the same `model`, the earlier file answered requests until the import ended.

**Cause:** Ollama imports a file only through a running server, whose store still has the earlier import under that name. The agent loaded it at once.

**Fix:** The agent loads a managed Ollama's model only after the shell that imports it has ended. A failed import of a changed file ends the server ([K304](K304.md)).

**Test:** `test_earlier_import_is_not_loaded_while_the_file_is_imported` in `tests/node/test_ollama_imports.py`

**Cost:** Each restart waits for the import, which reads the whole file, even if that has not changed. The agent must be able to see the engine's processes.

**Failed attempts:** None.
