# K409: A paused home loads the model

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** After `node pause` or in `quiet_hours`, the agent had the owner's Ollama load the model again within 7 s of each `ollama stop`.

**Cause:** The load depended only on the lease.

**Fix:** A paused agent requests no load, and `node status` does not count the missing model as a failure. The watchdog reads the pause and `quiet_hours` itself, because it can start before the agent. During either, it starts no managed engine and continues no suspended load. A load that the agent defers is no hang. `hearthline up` does not wait for a paused home's engines, but still for its slots ([K502](K502.md)).

**Test:** `tests/node/test_paused_starts.py`, and `test_paused_home_leaves_the_model_unloaded` in `tests/node/test_ollama_models.py`. It was also run on a real Ollama and llama-server.

**Cost:** After such a pause, the GPU takes work one load later. A load that is running when the pause begins finishes.

**Failed attempts:** None.
