# K1404: Overload outlasts an outage of the journal

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 1,800 tenants sent 1,200 streams/s with retries to one router, whose journal paused for 5 s. It then completed 0 to 3 requests/s until the spike ended, against 76 to 122 without the pause.

**Cause:** `WorkLimiter` stopped shedding below 15 admitted requests/s. `router_stalled` and `journal_unavailable` were decided after parsing, and counted neither as work nor as refusals. So every body was parsed for a 503, whose retry kept the loop saturated.
Retries and their delays were judged for each tenant alone, and a small tenant is refused too seldom for either rule.

**Fix:** Beyond 20 bodies a second, those refusals and `not_ready` are decided from the headers, with a delay that grows. A body that is parsed for a refusal counts toward the rate that keeps shedding on.
`Shedding` follows the refusals of all tenants, and refuses the retries that would displace first attempts. [overload.md](../overload.md#states-that-sustained-themselves) has the measurements.

**Test:** `tests/simulator/test_saturation.py::test_saturated_router_recovers_from_a_pause`, and `tests/router/test_work_limiter.py::test_saturated_router_keeps_shedding_while_it_admits_nothing`
