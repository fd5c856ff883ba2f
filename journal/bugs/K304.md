# K304: A managed Ollama cannot restart on a full disk

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Ollama was killed after its disk had filled. Each start copied the GGUF file again, although the store had it, and failed with ENOSPC. The GPU was still withheld after 54 s.

**Cause:** `_SERVE_SCRIPT` in `node/engines/ollama/adapter.py` always runs `ollama create`, and ended the server if that failed.

**Fix:** After a failed import, the server keeps running if its store has the model with the file's SHA-256. A changed file still ends it, so no old weights are served. The import is still tried first, because a newer Ollama may recognize a template.

**Test:** `test_managed_ollama_with_an_imported_model_restarts_on_a_full_disk` in `tests/node/test_engine_lifecycle.py`, with a mock of the program. On a full tmpfs, the real Ollama served the same file and exited for a changed one.

**Cost:** A failed import reads the file once more.

**Failed attempts:** None.
