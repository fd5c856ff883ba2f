# K272: A restore repeated the records of a file that 0.7.0 wrote

**Status:** removed. The usage log is never rolled back, so the export has no repeats to skip.

**Found by:** an independent model-run test.

**Symptom:** 0.7.0 exported one file, and this release a second beside it. After a restore, the second got all three records of the first,
while the command said that it repeats none.

**Cause:** The fix of [K20](K20.md) searched only files whose checkpoints show acknowledged records. One of 0.7.0 does not say whether
`--keep` was used. A file with an interrupted append, or shorter than its checkpoint, was also left out silently. So was every earlier file
if a router of 0.7.0 reported the restore to a new file.

**Fix:** Usage is exported from the log in the object store, in which a restore repeats no record.

**Test:** `tests/journal/test_usage_export.py::test_recovery_skips_and_repeats_no_record`

**Cost:** The first run after a restore reads each such file once more. The checkpoint has two more fields, which 0.7.0 ignores.

**Failed attempts:** None. The open case cannot be decided: 0.7.0 writes the same file and checkpoint with and without `--keep`, and the
restore undoes the acknowledgement, which was the only difference. Skipping the records loses them from the bill in one history, and
appending them repeats them in the other. `test_legacy_file_that_may_be_a_copy_is_reported_and_suppresses_nothing` has the same input as the expected failure.
