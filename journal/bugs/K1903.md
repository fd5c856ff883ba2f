# K1903: A short pause refuses flex work

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of the fix of [K1404](K1404.md). No release had it.

**Symptom:** Of 300 flex requests that arrived during a router's pause of 1.2 s, 56 and 236 got 503 `router_stalled` beside idle GPUs.

**Cause:** After a stall the router refused from the headers, which do not show a long deadline.

**Fix:** It does so only if it was already shedding load, or has refused a parsed request for that stall.

**Failed attempts:** Requiring a lagging loop changed nothing, because the calls that waited make it lag.

**Test:** `tests/simulator/test_saturation.py::test_pause_of_an_idle_router_refuses_no_flex_work`
