# K1662: A burst through idle metros exceeds a limit per minute

**Status:** fixed

**Rank:** 2

**Found by:** a review of the fixes to spend limits

**Symptom:** A tenant that has used its limit through one metro is admitted again through each other one.

**Cause:** A holder without a lease had its metro's share of the whole limit for about half a second, and the coordinator leased that share too.

**Fix:** Such a holder has a tenth of that share, and further requests wait for its first lease. If no coordinator answers within 0.3 s, it has the whole share, as in a partition ([K910](K910.md)).

**Cost:** A burst after two idle minutes waits for one round trip to the coordinator and about 0.1 s. The metros' first requests can still add a tenth to the limit.

**Test:** `tests/simulator/test_fleet_limits.py::test_first_allowances_stay_within_a_limit_per_minute`
