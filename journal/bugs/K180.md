# K180: One crash locked an innocent tenant out for minutes

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Its clients cancelled the streams that the crash had cut, and it got `crash_limit_exceeded`.

**Cause:** Each cancelled suspect counted as a crash.

**Fix:** A cancel counts only if the request has not passed the point of the crash again, each crash counts once for all routers together, and one in
mid-stream counts a quarter. A watchdog's restart is still reported as a crash, but no longer blocks a tenant by itself.

**Test:** `tests/simulator/test_blame.py::test_cancels_after_one_crash_count_it_at_most_once`

**Cost:** A tenant that crashes engines in mid-stream and cancels each time is stopped later: after ten crashes, times the number of routers if it
uses only one.

**Failed attempts:** None.
