# K1312: Lines that waited for a failed metro held their window's lock

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** An unrelated batch completed 16 of 300 lines in 60 s.

**Cause:** A line waited for its metro under a FIFO lock.

**Fix:** See [lanes](../batch-lanes.md).

**Test:** `tests/batches/test_window.py::test_lanes_that_cannot_start_delay_no_other`
