# K1250: One damaged index manifest stopped all erasure

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Another tenant's text was in the store 100 s after its delete.

**Cause:** The pass looked up all pending requests together, and took the damage for an outage.

**Fix:** A lookup fails only its own requests. A reader does without a manifest by reading the minute's runs, and a job rebuilds a damaged minute from the log.

**Test:** `tests/archive/test_erasure.py::test_minute_that_cannot_be_read_delays_no_other_erasure` and `test_damaged_index_is_rebuilt_and_never_reads_as_an_expiry`
