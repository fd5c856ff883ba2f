# K56: The fleet's first tokens miss 800 ms at p99

**Severity:** availability

**Issue:** First tokens miss 800 ms at p99 in [conversations](../../docs/results.md) and during some faults, and busy replies miss 150 ms as an overload begins. Only the last has a test, in `tests/simulator/test_overload.py`

**Status:** open

**Found by:** the project's records

**Symptom:** At 9,000 requests/s with power losses, [98.75% of the streams were clean](../../docs/fleet.md#results).

**Cause:** Not investigated beyond that page.

**Fix:** None.

**Test:** None: it needs a benchmark.

**Failed attempts:** No speed work was tried.
