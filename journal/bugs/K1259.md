# K1259: The archiver never recovered from a backlog on a slow link

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** On 25 Mbit/s, routers uploaded 244 MB for a backlog of 76 MB and archived nothing.

**Cause:** Each of 16 concurrent uploads had the timeout of one that is alone, and each retry uploaded all of them again.

**Fix:** Concurrent transfers lengthen each other's timeouts, and a retry skips the segments that exist.

**Test:** `tests/objects/test_s3_faults.py::test_concurrent_transfers_get_the_time_that_they_need_together` and `tests/archive/test_erasure.py::test_entry_that_does_not_fit_delays_no_erasure_and_repeats_no_upload`
