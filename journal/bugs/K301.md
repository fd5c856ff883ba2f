# K301: a managed Ollama without a chat template takes the power of a healthy GPU

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With two GPUs and a budget for one, all 14 requests in 70 s got 429.

**Cause:** `fetch_limits` raised in `_require_model`, so `loaded_at` was not set, and the watchdog still counted a load. A load that Ollama refused had the same effect.

**Fix:** The start's load ends when Ollama reports that no model is loaded. It loads one only at the agent's request, which is counted separately.

**Test:** `tests/node/test_ollama_models.py::test_refused_model_is_not_loading`

**Cost:** While Ollama imports its file, another GPU can take the power. The load then waits for it.

**Failed attempts:** None.
