# K1609: refusals for slow votes also throttled calls without a key

**Status:** fixed

**Found by:** that test

**Symptom:** While voters were slow, an entry refused some of the same tenant's unkeyed calls without a hop.

**Cause:** The forwarding throttle counted both kinds together.

**Fix:** It counts them apart.

**Test:** `tests/simulator/test_slow_voters.py::test_request_whose_votes_would_be_late_is_refused_at_once_and_uses_no_gpu`, which failed with 3 of 30 sets of random draws
