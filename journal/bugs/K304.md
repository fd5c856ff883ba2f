# K304: A managed Ollama cannot restart on a full disk

**Status:** open

**Found by:** an independent model-run test

**Symptom:** Ollama was killed after its disk had filled. Each start copied the GGUF file again, although the store had it, and failed with ENOSPC. The GPU was still withheld after 54 s.

**Cause:** `_SERVE_SCRIPT` in `node/kinds/ollama.py` always runs `ollama create`, and ends the server if that fails.

**Fix:** None yet.

**Test:** `tests/known_issues/test_engine_lifecycle.py::test_managed_ollama_with_an_imported_model_restarts_on_a_full_disk` (an expected failure). It runs the real start command with a mock of the `ollama` program.

**Cost:** None.

**Failed attempts:** No fix has been attempted.
