# K476: `UsageNotExported` stayed silent, or fired without cause

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** If the first unexported batch had no record, the age stayed 0. A `never_fetched` record fired the alert as soon as it was exportable.

**Cause:** The age was that of the first batch's records.

**Fix:** Each log entry has its own time, with or without records, and the age is that of the first unacknowledged entry.

**Test:** `tests/journal/test_usage_export.py::test_backlog_ages_from_its_first_entry`

**Cost:** One more read for each sample. Sixteen empty batches in a row still give 0 after their expiry.

**Failed attempts:** None.
