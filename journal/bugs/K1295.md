# K1295: Clock skew carried spending into the new month

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** With a holder 0.9 s ahead, tenants could spend 1 of 5 cents in the month's first 30 s.

**Cause:** A lease had no month.

**Fix:** Leases and reports name their month.

**Test:** `tests/simulator/test_fleet_limits.py::test_clock_that_enters_the_month_first_inherits_no_costs`
