# K134: In format 1, the export after a restore deleted unread records

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** Five of eight new records were deleted without being exported, and every run exited 0.

**Cause:** A cursor of format 1 is a bare batch number, which is valid in any history.

**Fix:** Each page has a `journal_id`, which the exporter stores with its cursor and sends with each read and acknowledgement. Another ID
gets 409. A custom exporter must pass it too. The cursor itself is unchanged, because routers of 0.6.0 would take a larger number as a
batch.

**Test:** `tests/journal/test_usage_export.py::test_recovery_skips_and_repeats_no_record`.

**Cost:** None.

**Failed attempts:** None.
