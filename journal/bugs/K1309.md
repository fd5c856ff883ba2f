# K1309: A metro that was down kept deleted files stored

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 130 s after their deletes, both files of a finished batch were stored.

**Cause:** The batch stayed in the queue for its receipts, and the cleaner took every queued batch for a user of its files.

**Fix:** A finished batch uses no file, and counts against no limit.

**Test:** `tests/batches/test_progress.py::test_finished_batch_that_waits_for_a_receipt_keeps_no_file`
