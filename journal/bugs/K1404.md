# K1404: Overload outlasts an outage of the journal

**Status:** open

**Rank:** 2

**Issue:** After a pause of a router or its journal during a spike from many tenants, that router completes almost nothing until the spike ends

**Workaround:** Provide enough routers for the spike

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 1,800 tenants sent 1,200 streams/s with retries to one router, whose journal paused for 5 s. It then completed 0 to 3 requests/s until the spike ended, against 76 to 122 without the pause.

**Cause:** `WorkLimiter` stops shedding below 15 admitted requests/s. `router_stalled` and `journal_unavailable` are decided after parsing, and count neither as work nor as refusals. So every body is parsed for a 503, whose retry keeps the loop saturated.

**Test:** `tests/router/test_work_limiter.py::test_saturated_router_keeps_shedding_while_it_admits_nothing`
