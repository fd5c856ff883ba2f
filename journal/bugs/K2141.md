# K2141: A restart at the end of a month let a tenant exceed the new month's limit

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** After an orderly restart 12 s before the month's end, tenants were billed up to 22 cents under a limit of 15.

**Cause:** A settlement subtracts the recent periods, which the holders count. Those included the old month's bills, which the new month's total lacks. Only a surviving holder added them again.

**Fix:** No period before the month's start is subtracted.

**Cost:** The old month's last 45 s count against the new limit for about a minute, which can cause retryable refusals.

**Test:** `tests/simulator/test_fleet_limits.py::test_new_month_does_not_subtract_the_last_bills_of_the_old_one`
