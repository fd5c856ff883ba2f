# K196: A managed engine with a hung generation loop was never restarted

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Every request stalled while `/health` answered.

**Cause:** Only health checks and ignored cancels led to a restart.

**Fix:** The agent records when three requests in a row have failed, until the next output. The watchdog restarts the engine 60 s later. `node status` exits 1 while the GPU is withheld for failing or hanging calls.

**Test:** `tests/node/test_unseen_work.py`

**Cost:** Three failures and then an idle minute restart an engine that may be sound. The reproduction's restart came after 95 s.

**Failed attempts:** None.
