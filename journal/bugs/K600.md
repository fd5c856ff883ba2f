# K600: An etcd journal cannot serve after the loss of its object store

**Severity:** availability

**Issue:** No backup of an etcd journal includes the object store, and no command accepts an empty one. With the embedded store, the loss of that one disk stops the fleet

**Workaround:** Use an S3 service with etcd

**Status:** open

**Found by:** an independent test, before the release

**Symptom:** After `journal restore`, the routers never became ready, and logged that the object `identity` is absent.

**Cause:** The registry, the archive and the erasure markers are only in the object store. A journal refuses an empty store, which would undo every delete and revocation.

**Partial fix:** The backup of an SQLite journal includes the default store, and its restore creates that if it is absent
(`tests/faults/test_sqlite_journal.py::test_backup_restores_the_embedded_object_store_only_if_that_is_lost`). An etcd backup warns if the replica's file names an embedded store.

**Why it remains:** There was no time for more. An etcd snapshot cannot hold the objects, so it needs a second file. `replica/object_backups.py` has the copy and the restore.

**Failed attempts:** None.
