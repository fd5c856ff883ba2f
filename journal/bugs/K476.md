# K476: `UsageNotExported` stayed silent, or fired without cause

**Severity:** checks

**Issue:** `UsageNotExported` stays silent if the first 16 unexported batches have no records and have expired

**Workaround:** Watch `hearthline_usage_unexported_batches` too

**Status:** partly fixed. The age is 0 behind 16 empty batches. That is an expected failure in `tests/known_issues/test_backlog_age.py`.

**Found by:** an independent model-run test

**Symptom:** If the first unexported batch had no record, the age stayed 0. A `never_fetched` record fired the alert as soon as it was exportable.

**Cause:** The age was that of the first batch's records.

**Fix:** It is the journal time since the batch's creation. Once the batch's outcomes have expired, it is that of the oldest record in the first 16 batches.

**Test:** `tests/journal/test_retention.py::test_backlog_ages_from_the_creation_of_its_first_batch`

**Cost:** One more read for each sample. Sixteen empty batches in a row still give 0 after their expiry.

**Failed attempts:** None.
