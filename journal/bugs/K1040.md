# K1040: Both homes of a small fleet could isolate a crash suspect at once

**Status:** fixed

**Found by:** other seeds of `tests/simulator/test_crash_isolation.py::test_requests_that_two_crashes_hit_leave_a_gpu_to_new_work`, of which 36 of 120 cases failed

**Symptom:** On two homes, after two engine crashes, new requests got 429 beside 22 idle slots, although [K281](K281.md)'s fix keeps half of the homes open.

**Cause:** Routers keep the homes open that do not report `is_isolating`. Between the end of one isolated request and the report of the next, no home did, so new searches chose by node ID, and older ones kept their choice.

**Fix:** A home reports `is_isolating` for 10 s more. All 120 cases pass.

**Test:** The same, with seed 4.
