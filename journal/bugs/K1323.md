# K1323: A retried create ran a batch whose input was being erased

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 524 of 1,500 lines were in neither result file.

**Cause:** A repeat of the key skipped the check of the input file.

**Fix:** The repeat reads the file. A batch also starts only if its file exists after its queue entry does.

**Test:** `RunBatch` in `tests/sweep/test_operations.py`
