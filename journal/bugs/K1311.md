# K1311: An unconfirmed batch was missing from the list

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A client that followed the manual created its batch twice.

**Cause:** The queue entry makes a batch run, and the list showed only states.

**Fix:** The list includes the queue, and a read completes the creation.

**Test:** `RunBatch` in `tests/sweep/test_operations.py`
