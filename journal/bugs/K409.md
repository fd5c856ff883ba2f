# K409: A paused home loads the model

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** After `node pause` or in `quiet_hours`, the agent had the owner's Ollama load the model again within 7 s of each `ollama stop`.

**Cause:** The load depended only on the lease.

**Fix:** A paused agent requests no load from an owner's engine, and `node status` does not count the missing model as a failure.

Still open: a managed engine that starts during a pause loads its model. The watchdog knows of no pause, and would restart an engine without a model as hung.

**Test:** `test_paused_home_leaves_the_owners_model_unloaded` in `tests/node/test_ollama_models.py`. The open part is in `tests/known_issues/test_homes.py`.

**Cost:** After such a pause, the GPU takes work one load later.

**Failed attempts:** None.
