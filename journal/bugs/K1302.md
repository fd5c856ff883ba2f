# K1302: The export failed after its file was moved

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** Each later run exited 2.

**Cause:** The checkpoint required the old file's size.

**Fix:** The export continues in a new file.

**Test:** `tests/journal/test_usage_export.py::test_export_continues_after_its_file_was_moved`
