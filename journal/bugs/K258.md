# K258: Records exported with `--keep` were repeated in the next file

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** After a restore, a later file repeated records that one run had kept and the next had acknowledged.

**Cause:** The first fix of [K20](K20.md) noted only the records that an acknowledging run had appended itself.

**Fix:** Such a run notes the highest ID of the whole file.

**Test:** `tests/journal/test_usage_export.py::test_records_that_were_kept_and_acknowledged_later_are_not_repeated`.

**Cost:** The first export reads a file of 0.7.0 once.

**Failed attempts:** None.
