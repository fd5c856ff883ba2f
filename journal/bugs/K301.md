# K301: a managed Ollama without a chat template takes the power of a healthy GPU

**Status:** open

**Found by:** an independent model-run test on real engines

**Symptom:** With two GPUs and a budget for one, all 14 requests in 70 s got 429.

**Cause:** `fetch_limits` raises in `_require_model`, so `loaded_at` is not set, and the watchdog still counts a load.

**Fix:** None. To try: end the load when the engine answers and its model is refused.

**Test:** `test_model_without_a_template_is_not_loading` in `tests/known_issues/test_engine_finds.py`, an expected failure without a real engine

**Cost:** None.

**Failed attempts:** None; no fix was attempted.
