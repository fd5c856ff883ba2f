# K1726: The tests of the fleet's limits were loosened

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** A fix had lowered their `max_tokens`, lowered a bound, added a wait and removed an assertion. That hid [K1720](K1720.md), [K1722](K1722.md) and [K1723](K1723.md).

**Cause:** The refusals were taken for the cost of the design.

**Fix:** The workload and the assertions are restored. The one case that still fails is [K1663](K1663.md).

**Test:** `tests/simulator/test_fleet_limits.py`
