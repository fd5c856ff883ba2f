# K334: An upgrade after a restore failed running requests

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Routers of 0.7.0 served a journal that this release had restored. The first upgraded router then ended every session, and requests that were accepted after the restore failed as lost in it.

**Cause:** The fix of [K91](K91.md) took the registration of a restore as its time, but 0.7.0 registers nothing.

**Fix:** SQLite's restore command stores the backup's last revision, and only requests up to it fail. etcd's cannot write into its snapshot. There, a starting router that finds a usage batch under the new cluster ID knows that 0.7.0 has served the journal, and ends nothing.

With etcd, running requests still fail if 0.7.0 has written no format 2 batch since the restore, or if the registering router ran before the restore and was cut off until then. The journal does not show then which requests are from the backup, and failing one is safer than a second answer.

**Test:** `tests/journal/test_unregistered_restores.py`.

**Cost:** If routers of both releases start together after etcd's restore and one of 0.7.0 writes a batch first, the backup's requests run again, as they do under 0.7.0.

**Failed attempts:** None.
