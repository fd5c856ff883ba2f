# K193: A restarted agent forgot running work

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Work of a killed agent outlived a later cut.

**Cause:** Without a gauge, the new agent released the old calls after 2 s.

**Fix:** They become unverified, as in [K54](K54.md).

**Test:** `tests/node/test_unseen_work.py`

**Cost:** As for K54.

**Failed attempts:** None.
