# K426: A request whose rate grant was denied was admitted

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After a `forwarding set`, three routers admitted 79 to 93 keyed requests of a burst of 31.

**Cause:** The fix of [K248](K248.md) turned a denial into a short block of the tenant, which ended while the key's earlier owner was asked.

**Fix:** The submission's `TenantPermit` carries its denial.

**Test:** `tests/simulator/test_rate_limits.py::test_denied_grant_outlasts_a_wait_before_admission`

**Cost:** None.

**Failed attempts:** None.
