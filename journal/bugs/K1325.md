# K1325: Concurrent uploads exceeded the storage limit

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** With a limit of 10 MiB, a tenant stored up to 96.

**Cause:** Nothing counted the uploads in progress.

**Fix:** Each upload writes a reservation, and then lists all. Of two that exceed the limit together, the later one withdraws.

**Test:** `tests/batches/test_progress.py::test_concurrent_and_refused_uploads_stay_within_the_limit`
