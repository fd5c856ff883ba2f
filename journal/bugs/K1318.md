# K1318: A batch with damaged input never ended

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 60 s after its cancel it was `cancelling`, and had been claimed 12 times.

**Cause:** The parser raised outside any handler.

**Fix:** The lines of a damaged block get a result with their line number and no `custom_id`.

**Test:** `tests/batches/test_progress.py::test_batch_with_a_damaged_object_ends_and_its_files_can_be_erased`
