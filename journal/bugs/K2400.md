# K2400: A journal's restore undid a revocation from an outage of the object store

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K1601](K1601.md)

**Symptom:** `key revoke` exited 0 while the store was down. After a restore or a bootstrap in that outage, the key was valid again, also once the store had returned.

**Cause:** Only the journal had the revocation, and routers replaced their copy of the cache's head with the restored one.

**Fix:** Each router keeps the pending revocations in memory and beside its mirror of the log, before it confirms one. It enforces them, returns them to a journal that lacks them, and relays them to the log.

**Test:** `tests/registry/test_repair.py::test_revocation_without_the_object_store_outlasts_a_restore`

**Cost:** One write of each router's disk for such a revocation. A router that has missed it can accept the key for about a second after the restore, until another has returned it to the journal.
