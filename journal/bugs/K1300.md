# K1300: The CSV changed ordinary names

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The tenant `3d-render` was printed as `'3d-render`.

**Cause:** Every name that did not start with a letter was escaped for spreadsheets.

**Fix:** Only a name that a spreadsheet would read as a number is.

**Test:** `tests/billing/test_usage.py::test_report_changes_only_names_that_read_as_numbers`
