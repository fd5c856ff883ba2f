# K1313: A late part outlived its file

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** An output file's answers were back in the store after its erasure.

**Cause:** The parts were deleted once.

**Fix:** Erased data is checked again after 30 s, 2 min, 8 min and so on, for 30 days.

**Test:** `RunBatch` in `tests/sweep/test_operations.py`

**Cost:** Up to ten further checks for each erased file.
