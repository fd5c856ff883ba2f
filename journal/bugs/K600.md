# K600: An etcd journal could not serve after the loss of its object store

**Status:** fixed

**Found by:** an independent test, before the release

**Symptom:** After `journal restore`, the routers never became ready, and logged that the object `identity` is absent.

**Cause:** The registry, the archive and the erasure markers are only in the object store. A journal refuses an empty store, which would undo every delete and revocation.

**Fix:** `journal backup` writes etcd's snapshot and then the embedded store into one SQLite file, so a job that copies the file copies both. `journal restore` creates the store if it is absent.
On a routers' machine without a replica, `journal add-store` adds the store to a finished backup, so the store is always the later copy, and `journal restore-store` restores it.

**Test:** `tests/faults/test_etcd_backups.py`

**Failed attempts:** None. A separate file for the store was rejected, because a restore would have to check the order of two backups.
