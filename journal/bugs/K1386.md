# K1386: the restore of a lost embedded store revived deleted text and revoked keys

**Status:** partly fixed

**Rank:** 2

**Issue:** After the embedded object store is lost and restored, text that was deleted since the backup is readable again

**Workaround:** Repeat the deletes, or use S3

**Found by:** an independent model-run test of release 0.9.0

**Cause:** Only the store records deletes. Revocations now survive, because each router keeps a copy of the registry's log in its state directory, and restores the missing entries when it starts. Deletes of responses, conversations, items and files have no such copy.

**Test:** `tests/simulator/test_recovery_limits.py::test_delete_outlasts_the_restore_of_the_object_store`, and `tests/registry/test_repair.py` for the registry

**Failed attempts:** A prototype copied each delete's markers to a second file, and created them again after the restore. In the simulator, a deleted response and a deleted file then stayed deleted, but a conversation and an item returned: their deletes rewrite an object, and a copy of that holds text.
It was not kept. The embedded store is on the routers' machine, by default on their disk, so the usual loss takes the copy too. Then nothing that survives knows of the deletes.
