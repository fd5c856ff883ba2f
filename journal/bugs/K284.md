# K284: An engine that failed its inspection took a healthy GPU's power

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A managed engine had the wrong model name. Under a budget for one GPU, the other GPU refused every request.

**Cause:** Since [K191](K191.md), a load counts against the lease, and it ended only with a whole successful inspection.

**Fix:** The load ends when the health endpoint shows a loaded model. An engine that never shows one, such as an Ollama whose model is refused before its load, still counts as loading.

**Test:** `tests/node/test_unseen_work.py`

**Cost:** None.

**Failed attempts:** None.
