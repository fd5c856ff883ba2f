# K272: A restore repeated the records of a file that 0.7.0 wrote

**Severity:** wrong

**Issue:** After a restore, the export can repeat records of a file that 0.7.0 wrote. It names that file

**Workaround:** Remove the repeats before billing

**Status:** partly fixed. Where the export cannot know, it repeats the records and names the file.

**Found by:** an independent model-run test.

**Symptom:** 0.7.0 exported one file, and this release a second beside it. After a restore, the second got all three records of the first,
while the command said that it repeats none.

**Cause:** The fix of [K20](K20.md) searched only files whose checkpoints show acknowledged records. One of 0.7.0 does not say whether
`--keep` was used. A file with an interrupted append, or shorter than its checkpoint, was also left out silently. So was every earlier file
if a router of 0.7.0 reported the restore to a new file.

**Fix:** `cli/_usage_file.py`. Each record before this file's cursor is in this file or was acknowledged. So a file of 0.7.0 whose cursor
is not after it is searched too, and later files inherit that. An interrupted file is searched up to its committed length. The report of a
restore names each file that could not be searched in full, and no longer says that nothing repeats.

What remains: records of a 0.7.0 file repeat if this release had not exported as far to the current file before the restore, or if the
directory has seen an earlier restore, after which cursors are not comparable. By reasoning, the comparison is wrong after a bootstrap that
no file in the directory noticed: if the new journal passes the old cursor and the old backup is then restored, unacknowledged records of a
`--keep` file of 0.7.0 in that directory stay only in that file.

**Test:** `tests/journal/test_usage_series.py`; the open part in `tests/known_issues/test_operator_finds.py`.

**Cost:** The first run after a restore reads each such file once more. The checkpoint has two more fields, which 0.7.0 ignores.

**Failed attempts:** None. The open case cannot be decided: 0.7.0 writes the same file and checkpoint with and without `--keep`, and the
restore undoes the acknowledgement, which was the only difference. Skipping the records loses them from the bill in one history, and
appending them repeats them in the other. `test_legacy_file_that_may_be_a_copy_is_reported_and_suppresses_nothing` has the same input as the expected failure.
