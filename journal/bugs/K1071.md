# K1071: One router decides every request of a tenant with a limit

**Issue:** A tenant with a rate or spend limit can send about 3,500 requests/s through one entry. Beyond that, its requests can wait up to 0.14 s longer, and exceed the limit by a burst for each router

**Workaround:** Add entries, or give that tenant no limit

**Status:** open

**Rank:** 3

**Found by:** `scripts/metros-benchmark calls limit 1000 3600 7000`

**Symptom:** 3,600 decisions a second took 0.42 of the holder's core, and 15 ms at p99. At 7,000 the median was 75 ms, near the callers' timeout of 100 ms. The benchmark's callers shared crowded cores with it.

**Cause:** A single holder in each metro is what limits a burst ([K248](K248.md)). It also serves its own share of the entry's streams. What happens after the timeout is read from `tenant_limits.py`, and was not run at that rate.

**Test:** `tests/simulator/test_fleet_limits.py::test_decisions_of_a_tenant_are_spread_over_its_metro` shows the single holder. Its rate needs the benchmark.

**Failed attempts:** None. A tenant whose limit is far above one request for each router could have several holders.
