# K1662: A burst through idle metros exceeds a limit per minute

**Status:** open

**Rank:** 2

**Issue:** A burst through metros in which a tenant was idle can use almost twice a limit per minute

**Found by:** a review of the fixes to spend limits

**Symptom:** A tenant that has used its limit through one metro is admitted again through each other one.

**Cause:** A holder without a lease has its metro's share of the whole limit for about half a second, and the coordinator leases that share too.

**Why it remains:** Leaving those shares out of the leases would refuse a tenant that uses one metro far below its limit. Asking first would make requests wait for another metro.

**Test:** `tests/simulator/test_fleet_limits.py::test_first_allowances_stay_within_a_limit_per_minute`
