# K364: A router that returned after a restore failed later requests

**Status:** fixed for a restore or a forced recovery on a replica of this release. The upgrade steps put the replicas before the routers.

**Found by:** an independent model-run test

**Symptom:** An upgraded router was cut off from etcd during a restore, and a router of 0.7.0 then served the restored journal. When the first returned, 20 of 20 running requests failed as lost in the restore.

**Cause:** The first fix of [K334](K334.md) left etcd's restore without a record of its revision. So a router that had known the old cluster took its own registration for the time of the restore.

**Fix:** K334's marker: before a router can reach the new cluster, the supervisor stores the last restored revision and ends every session. The marker names the new cluster. Otherwise it would also count in a backup that 0.7.0 restores later, and that backup's requests would generate again.

If a replica of 0.7.0 restores, or the restored database is full and refuses the marker, the router still fails these requests. That is the open part of K334.

**Test:** `tests/journal/replicas/test_restore.py::test_registration_ends_only_the_requests_of_the_backup` and `tests/journal/test_unregistered_restores.py::test_marker_of_an_earlier_restore_is_ignored`.

**Cost:** None.

**Failed attempts:** None.
