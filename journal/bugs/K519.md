# K519: With two routers, a tenant still crashed the only usable engine without limit

**Severity:** availability

**Issue:** While a home has a GPU that completes nothing and no other home is usable, requests that crash its engine wait, and their tenant is not refused

**Workaround:** Restore a second home

**Details:** While the only usable engine completes nothing and another home lacks power, each request that crashes it does so twice and then waits, and its tenant is not refused.

**Status:** partly fixed

**Found by:** an independent model-run test

**Symptom:** As in [K498](K498.md), with the two tenants on different routers: 20 crashes in 100 s, and no `crash_limit_exceeded`.

**Cause:** Only a router's own completions showed it that the engine works.

**Fix:** For an hour, a home reports the age of an engine's first completion after a crash to every router, as `GpuAnomalies.recovery_age_ms`. The same run now ends after 12 crashes.
Still open: while that engine completes nothing, and the other homes are unusable, each new request can crash it twice and then waits without a verdict. Homes of 0.7.0 send no such report.

**Test:** `tests/simulator/test_waiting_work.py::test_crashing_tenant_is_refused_while_the_other_home_has_no_power`; the open part in `tests/simulator/test_waiting_work.py::test_crashing_tenant_is_refused_although_the_only_usable_engine_completes_nothing`

**Cost:** Up to 7 bytes in each report of that GPU. The open part of [K481](K481.md) no longer depends on the router.

**Failed attempts:** A verdict without any completion was the rule before K481: an engine that exits at every call looks the same, so it failed valid requests and locked their tenant out.
