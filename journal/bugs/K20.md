# K20: After a restore, usage records repeated between files

**Status:** partly fixed

**Rank:** 2

**Issue:** After the restore of a lost embedded object store, the usage export can repeat requests that were running or unread during the backup, and more if `FILE.checkpoint` was moved away

**Workaround:** Drop records with the same `request_id` and `is_adjustment`

**Found by:** the project's records.

**Symptom:** A backup older than the current file yielded records that earlier files had.

**Cause:** The restored store lacks the acknowledgements since its backup, and the restored journal archives its unarchived outcomes again.

**Fix:** A restore records where the backup's log ends. Each checkpoint holds its last acknowledgement, and an export without a valid cursor first repeats those of its directory, up to that end. That includes a backup from before the first export.
A backup copies a store that is in use 6 s after the journal, so that its log has that journal's outcomes. Under a load of short chats, 84 and 17 completions were billed twice without that delay, and none in two runs with it.

**Test:** `tests/faults/test_sqlite_journal.py::test_restore_of_a_lost_store_does_not_bill_the_backups_last_requests_again`, and `tests/journal/test_usage_export.py::test_export_repeats_no_record_after_the_loss_of_the_object_store`, whose case without the checkpoint is the expected failure

**Cost:** One more write of the checkpoint for each acknowledgement. A backup with the embedded store takes 6 s longer.

**Failed attempts:** The fixes above leave the rest. Without a checkpoint, nothing that survives knows of the export. A request that outlasts the delay gets a second record, `request_lost`, which costs nothing, and a bill that was still open can be closed again.
Their first records were in lost log entries, whose export only the moved files show. Skipping them could lose a bill instead.
