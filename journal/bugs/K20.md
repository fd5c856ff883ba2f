# K20: After a restore, usage records repeated between files

**Status:** partly fixed

**Rank:** 2

**Issue:** After the restore of a lost embedded object store, the usage export can repeat the requests of the backup's last seconds, and more if `FILE.checkpoint` was moved away

**Workaround:** Drop records with the same `request_id` and `is_adjustment`

**Found by:** the project's records.

**Symptom:** A backup older than the current file yielded records that earlier files had.

**Cause:** The restored store lacks the acknowledgements since its backup, and the restored journal archives its unarchived outcomes again.

**Fix:** A restore records where the backup's log ends. Each checkpoint holds its last acknowledgement, and an export without a valid cursor first repeats those of its directory, up to that end.

**Test:** `tests/journal/test_usage_export.py::test_export_repeats_no_record_after_the_loss_of_the_object_store`, whose case without the checkpoint is the expected failure

**Cost:** One more write of the checkpoint for each acknowledgement.

**Failed attempts:** The fix above leaves the rest. Without a checkpoint, nothing that survives knows of the export. The outcomes that were unarchived at the backup were in lost log entries, whose export only the moved files show; skipping them could lose a bill instead.
