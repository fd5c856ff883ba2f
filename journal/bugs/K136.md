# K136: A restore was never reported, or twice

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** The export's exit codes after one restore were 0, 0, 0 or 1, 1, 0.

**Cause:** The restore was inferred from the batches that a run happened to read.

**Fix:** The checkpoint stores the journal's ID ([K134](K134.md)). For a new file, the journal stores the cluster ID of the last
acknowledgement.

**Test:** `tests/journal/test_usage_export.py::test_cursor_of_another_log_is_reported_once`.

**Cost:** One key.

**Failed attempts:** None.
