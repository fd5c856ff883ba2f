# K35: Erased text stays in backups and on disk

**Severity:** security

**Issue:** Deleted or expired text stays in the journal's files until their space is reused, and in `archived/`. A corrupt expiry batch leaves up to 250 outcomes undeleted

**Workaround:** Encrypt the disks, and delete `archived/` when it is not needed

**Status:** open. Backups are a [limit](../../README.md#limits) of the design. That the text also stays in the journal's own files is not.

**Found by:** the project's records

**Why it remains:** A backup is a file that the operator has moved out of the system's reach. Encrypting each text with its own key only moves the problem:
a backup that can be restored after the loss of every replica must contain the keys.

**What a design could avoid:** A delete removes a key. Its value stays in the store's log and free pages until they are reused, in etcd's history until a compaction, and in `archived/`.
A corrupt expiry batch also leaves up to 250 outcomes undeleted. A store that overwrites deleted values, and a scan for expired outcomes, would avoid that.

**Expected failure:** `tests/known_issues/test_design_limits.py::test_deleted_completion_cannot_be_read_from_a_backup`, and `tests/known_issues/test_deleted_bytes.py` for SQLite's log.

**Failed attempts:** None was built; this is an argument, not a measurement.
