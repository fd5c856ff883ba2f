# K1317: One damaged file record stopped every erasure

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** Another tenant's deleted file was not erased.

**Cause:** The record's check ended each pass.

**Fix:** Each check fails alone. A file with a damaged record is listed with the status `error`, and can be deleted.

**Test:** `tests/batches/test_progress.py::test_batch_with_a_damaged_object_ends_and_its_files_can_be_erased`
