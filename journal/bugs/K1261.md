# K1261: One reset, stall or throttle of S3 failed a call

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** One TCP reset failed a 20 MiB upload after 0.1 s.

**Cause:** The library repeats neither a stalled call nor an interrupted conditional write, and gave up on 503 after 0.15 s.

**Fix:** The client repeats a call until its timeout, and starts a second try of a small call after 2 s, or of a write after 3.5 s. Once a call has used up its time, calls fail at their first error until one succeeds.

**Test:** `tests/objects/test_s3_faults.py::test_brief_fault_fails_no_call`

**Cost:** In the first 4 s of an outage, a call gets its 503 after up to 4 s instead of at once.
