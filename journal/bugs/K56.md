# K56: The fleet's first tokens miss 800 ms at p99

**Issue:** First tokens miss 800 ms at p99 in conversations, and during some faults

**Status:** open

**Rank:** 3

**Found by:** the project's records

**Symptom:** At 9,000 requests/s with power losses, [at most 97.95% of the streams were clean](../../docs/fleet.md#results).

**Cause:** Not investigated beyond that page.

**Fix:** None.

**Test:** None: it needs a benchmark.

**Failed attempts:** No speed work was tried.
