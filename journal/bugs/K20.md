# K20: After a restore, usage records repeated between files

**Status:** partly fixed

**Rank:** 2

**Issue:** After the restore of a lost embedded object store, the usage export can repeat records of files that were moved away

**Workaround:** Drop records with the same `request_id` and `is_adjustment`

**Found by:** the project's records.

**Symptom:** A backup older than the current file yielded records that earlier files had.

**Cause:** Only the current file was searched. A stale cursor could also match by its six-digit checksum.

**Fix:** The export also searches the other files of the directory whose checkpoints show acknowledged records of that period, and compares
the journal's ID ([K134](K134.md)). It cannot know files that were moved away. For those that only 0.7.0 wrote, see [K272](K272.md).

**Test:** `tests/journal/test_usage_export.py::test_recovery_skips_and_repeats_no_record`. `test_export_repeats_no_record_of_a_moved_file_after_a_restore` shows that the restore of a journal alone repeats nothing of a moved file. `test_export_repeats_no_record_after_the_loss_of_the_object_store` is the expected failure.

**Cost:** After a restore, each page with old records reads those files.

**Failed attempts:** None.
