# K1060: Goodput collapses in a long spike from many tenants

**Issue:** With 1,800 tenants, three times the peak load for 30 s saturated five routers in two of three runs. Few streams were then clean, and some started after their deadline

**Workaround:** Provide a router core for every 120 requests/s of a spike (not tested)

**Status:** open

**Rank:** 2

**Found by:** the measurements for release 0.9.0

**Symptom:** In two valid runs on 32 cores, the sustained goodput was 127 and 12 of 900 requests/s. The simulator has 664.
In the second, about 90% were refused from the spike's fifth second on, 6.6% of the run's streams were cut, and 323 requests started late, which violates P4.
The metro was 95% clean again 9 s after the spike. P1 to P3 held.

**Cause:** Probably [K1021](K1021.md), hidden by `bench`, which averages the load of all cores. In an independent model-run test at a fifth of the size, two valid runs had a goodput of 12 and 4 of 180/s while the homes' two cores were fully busy. With more cores for the homes it was 132/s. Late offers cause more rounds of search, which fill the router's core. That was not repeated on 32 cores.

In the original runs, routers reached a full core, while the homes' processes stayed below 0.53. The simulator charges routers no CPU time.
With 20 tenants, a spike of 5 s left 95% of its run clean, but it ended about when this collapse begins. So the number of tenants may not matter.

**Fix:** None confirmed. Both runs precede the change of [K1021](K1021.md). [One run since](../benchmark.md#three-repeats) had 574/s, but on another machine and with fewer homes in a process.

**Test:** `tests/testbed/test_saturated_cores.py` shows the averaging. The collapse needs 32 cores: run the case `many-tenants` of `scenarios/suites/results.toml`.

**Failed attempts:** None.
