# K456: `node status` reported a failure for an engine that waited for power

**Status:** fixed

**Found by:** an independent model-run test on a real Ollama

**Symptom:** At 0 W, with the model unloaded, it exited with 1.

**Cause:** Every error of the health check or the watchdog counted as a failure, including a load or a start that the lease deferred.

**Fix:** Both cases have one message, which is no failure.

**Test:** `test_model_that_waits_for_power_is_no_failure` in `tests/node/test_ollama_models.py`

**Cost:** None.

**Failed attempts:** None.
