# K1264: A corrupt outcome in the journal hid the archive's intact copy

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A request was a completion, then `internal_error`, and two minutes later a completion again.

**Cause:** The read did not look at the archive.

**Fix:** It reads the archive, including the entries that are not indexed yet.

**Test:** `tests/archive/test_erasure.py::test_corrupt_outcome_is_read_from_the_archive`
