# K1282: A lost metro lifted a spend limit

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After `forwarding set --lost`, two of four tenants spent their limits again.

**Cause:** A poll without the lost metro counted as complete.

**Fix:** A ledger keeps the last costs of a metro that does not answer, whether it is down, lost or removed.

**Test:** `tests/simulator/test_fleet_limits.py::test_reached_limit_stays_after_its_metro_is_declared_lost`
