# K1255: A corrupt record of the store's identity blocked the object store for good

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After a restart, routers were ready but archived nothing, and deletes got 503.

**Cause:** The corrupt value was taken for an outage, and retried for ever.

**Fix:** The router records the identity again, if the store has the log entry that the journal has applied last.

**Test:** `tests/simulator/test_damaged_metadata.py::test_corrupt_identity_is_recorded_again_only_for_the_journals_own_store`
