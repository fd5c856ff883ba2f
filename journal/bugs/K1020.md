# K1020: A forwarded call's early grant ran on after its 503

**Status:** fixed

**Found by:** `scripts/peak-benchmark majority-loss` at full size

**Symptom:** One `duplicate_generation`. The entry answered 503 after 0.79 s, and the client's retry started in another metro. The first generation stopped only 1.54 s after its call, so they overlapped for 0.27 s. It was unseen and within P2's 3 s.

**Cause:** The entry's timeout cancels the call, which stops an early grant without a commit. But with a long prompt the owner's own 503 for the overdue commit came first, after which the request ran on for its repeat.

**Fix:** After that 503, the owner abandons a forwarded request, as after a cancellation.

**Test:** `tests/simulator/test_slow_voters.py::test_early_grant_stops_when_its_forwarded_call_gets_503`

**Failed attempts:** None.
