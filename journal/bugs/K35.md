# K35: Erased text stays in backups

**Rank:** 1

**Issue:** Erased text stays in the backups that were taken before its erasure, or with etcd about two minutes after it

**Workaround:** Expire backups

**Status:** partly fixed. Every file of the running system has a [bound](../../docs/journal.md#erased-text-on-disk). A backup has none.

**Found by:** the project's records

**Cause:** etcd has no setting that overwrites a freed page or shortens a file of its log, so an idle metro kept erased text for days. A backup is a file that the operator has moved out of the system's reach.

**Fix:** Each replica defragments its database twice a day, in turn, and a leader hands over its role first. The leader appends 8 KiB that change nothing every 6 s, so that etcd starts a new log file and deletes the old one within 17 hours.
`journal backup` defragments its snapshot, whose free pages held text that was erased up to 12 hours before.
SQLite zeroes deleted rows, and a router truncates its log every 30 s. A replica deletes each copy in `archived/` after 24 hours of voting.

**Why it remains:** No fix is possible for an earlier backup. It must restore a text after every machine and store is lost, so the restore is a function of the files that the operator holds.
A later delete cannot change those files, so the same function still gives the text. Encrypting each text with its own key changes nothing: keys outside those files may be lost too, and keys among them outlast the delete.
The two minutes are etcd's history, which a compaction removes.

**Test:** `tests/journal/replicas/test_erasure.py`, `test_deleted_or_replaced_text_is_in_no_file` in `tests/journal/test_sqlite_faults.py`, and `tests/journal/test_replica_disk.py`.

**Expected failure:** `tests/simulator/test_erasures.py::test_deleted_completion_cannot_be_read_from_a_backup`.

**Cost:** A backup of etcd needs room for a second copy of the journal while it runs. 120 MB of writes a day on each replica, and up to six transfers of the leader's role. A replica serves nothing while it rewrites its file, so a sole one pauses the journal. An operator has one day to copy `archived/`.

**Failed attempts:** Defragmenting the snapshot removed only the text that was erased before the backup. Replacing the log by a rolling rejoin was not built, because each rejoin leaves the group without a spare replica for much longer.
