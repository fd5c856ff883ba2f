# K362: `hearthline up` waited 15 minutes for a model that Ollama cannot serve

**Status:** fixed

**Found by:** an independent model-run test, whose script timed out

**Symptom:** With a file whose chat template Ollama does not recognize, the command printed no cause.

**Cause:** The agent withholds that GPU, and the local cluster took every failed health check for a load.

**Fix:** The cluster's start fails with the agent's message.

**Test:** `test_local_cluster_reports_a_model_without_a_template` in `tests/node/test_ollama_imports.py`

**Cost:** None.

**Failed attempts:** None.
