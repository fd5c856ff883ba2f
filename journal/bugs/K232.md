# K232: The export got 410 for good after a bootstrap and a restore

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** Every later run exited 1, and exported nothing.

**Cause:** The empty journal's cursor named a batch that the restored journal had deleted, which was taken for another exporter's work.

**Fix:** The journal's ID is compared first: see [K134](K134.md).

**Test:** `tests/journal/test_usage_export.py::test_cursor_of_another_log_is_reported_once`.

**Cost:** None.

**Failed attempts:** None.
