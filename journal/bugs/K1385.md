# K1385: routers accepted an outdated copy of the object store

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After a move with a copy that was made while the routers ran, a deleted conversation was readable, a later one was absent, and the export lacked records.

**Cause:** Only the `identity` object was compared, which every copy has.

**Fix:** A router that stops raises a count in the store and then in the journal. A store with a lower count is treated as down.

**Test:** `tests/objects/test_identity.py::test_copy_from_before_a_routers_stop_is_refused`

**Cost:** A stop makes two calls to each store, for at most 1 s. The copy is not detected if every router was killed, or if it began before the stop and ended after it.
