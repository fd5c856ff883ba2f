# K2563: a rollout completed before a managed engine had loaded its model

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With power for one of two managed engines and steady load, the first loaded the new model and kept the power. The rollout completed, although that model crashed the second engine.

**Cause:** A tested GPU yielded only to one that was available, and an engine that waits for the power of its load is not ([K1762](K1762.md)).

**Fix:** It yields to any GPU that worked before the switch, and a trial passes only while some GPU offers a slot. On real processes, that rollout now stops and reverts, and a sound one completes with both GPUs tested.

**Test:** `tests/rollouts/test_trial.py::test_busy_gpu_yields_for_as_long_as_its_streams_last`

**Cost:** If the second engine does not start, the first takes no new work for up to 60 s.
