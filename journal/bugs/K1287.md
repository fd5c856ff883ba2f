# K1287: A restart reset a limit per minute

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After the restart of one router, tenants with a limit of 1,000 tokens a minute used 2,000 in 17 s.

**Cause:** The holder and the coordinator were the same router, and both counts were only in its memory.

**Fix:** A coordinator stores its windows in the journal. The same run now uses at most 1,100. A rolling restart can still let a tenant exceed the limit ([K2615](K2615.md)).

**Test:** `tests/simulator/test_fleet_limits.py::test_limit_per_minute_survives_a_restart_of_its_holder_and_coordinator`
