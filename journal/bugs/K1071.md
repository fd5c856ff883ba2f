# K1071: One router decides every request of a tenant with a limit

**Status:** fixed

**Rank:** 3

**Found by:** `scripts/metros-benchmark calls limit 1000 3600 7000`

**Symptom:** 3,600 decisions a second took 0.42 of the holder's core, and 15 ms at p99. At 7,000 the median was 75 ms, near the callers' timeout of 100 ms.

**Cause:** Each metro had a single holder for a tenant, which is what limits a burst ([K248](K248.md)).

**Fix:** A router that admits more than its share of 1,500 requests a second for a tenant, over 5 s, becomes a holder itself, with its own lease. With that threshold scaled down, three holders billed 100 to 109% of each kind of limit, and one 100 to 105%. It was not run at those rates on real processes.

**Cost:** At such a rate, each router can admit a burst of a limit per second, as each metro can.

**Test:** `tests/simulator/test_fleet_limits.py::test_decisions_of_a_tenant_are_spread_over_its_metro`
