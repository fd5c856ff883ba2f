# K600: An etcd journal cannot serve after the loss of its object store

**Severity:** availability

**Issue:** If the routers' machine has no replica, no backup includes its embedded object store, and the loss of that disk stops the fleet

**Workaround:** Run a replica on the routers' machine, or use an S3 service

**Status:** partly fixed. A backup on a machine with both routers and a replica includes the store.

**Found by:** an independent test, before the release

**Symptom:** After `journal restore`, the routers never became ready, and logged that the object `identity` is absent.

**Cause:** The registry, the archive and the erasure markers are only in the object store. A journal refuses an empty store, which would undo every delete and revocation.

**Fix:** `journal backup` writes etcd's snapshot and then the embedded store into one SQLite file, so a job that copies the file copies both. `journal restore` creates the store if it is absent.

**Test:** `tests/faults/test_etcd_backups.py`

**Why it remains:** Both commands need a replica's credential, and read the store from the local disk. On another machine, `backup` prints a note.
A command that copies only the store would cover the rest, if it ran after the journal's backup, and the restore checked that order.

**Failed attempts:** None.
