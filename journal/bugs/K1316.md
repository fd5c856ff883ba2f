# K1316: A damaged batch state kept its deleted input

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The cancel and the tenant's whole list got 503.

**Cause:** Damage counted as an outage, which the feeder retried for ever.

**Fix:** The feeder replaces a damaged state with its own last one. Without one, the batch fails with `batch_damaged`. The list omits a damaged batch.

**Test:** `tests/batches/test_progress.py::test_batch_with_a_damaged_object_ends_and_its_files_can_be_erased`
