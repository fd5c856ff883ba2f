# K35: Erased text stays in backups and in etcd's files

**Severity:** limit

**Issue:** Erased text stays in backups, and for a time in etcd's files

**Workaround:** Encrypt the disks, and expire backups

**Details:** Deleted or expired text stays in backups, and in etcd's log and free pages until later writes replace them.

**Status:** open, as a [limit](../../README.md#limits) of the design. SQLite's files and `archived/` now have [bounds](../../docs/journal.md#erased-text-on-disk).

**Found by:** the project's records

**Fix:** SQLite zeroes deleted rows, and a router truncates its log every 30 s. A replica deletes each copy in `archived/` after 24 hours of voting.

**Why it remains:** A backup is a file that the operator has moved out of the system's reach. Encrypting each text with its own key only moves the problem:
a backup that can be restored after the loss of every replica must contain the keys.
etcd has no setting that overwrites a freed page or shortens a log segment, and a consensus log must not be edited.

**Test:** `test_deleted_or_replaced_text_is_in_no_file` in `tests/journal/test_sqlite_faults.py`, and `tests/journal/test_replica_disk.py`.

**Expected failure:** `tests/simulator/test_erasures.py::test_deleted_completion_cannot_be_read_from_a_backup`.

**Cost:** An operator has one day to copy `archived/`.

**Failed attempts:** None was built. A daily defragmentation would bound the free pages, but stalls each replica in turn, and the log would still hold the text.
