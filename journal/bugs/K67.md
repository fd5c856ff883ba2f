# K67: An hour of retention at full load is unverified

**Issue:** An hour of retention at full load is unverified

**Workaround:** Run `scripts/soak`

**Status:** partly fixed; the manual claims no such run

**Rank:** check

**Found by:** the project's records

**Symptom:** No seed of random faults lasts until outcomes expire.

**Cause:** The run needs many idle cores.

**Fix:** Three seeds run until their outcomes expire, with a retention of 400 s. `scripts/soak` ran [an hour of half a metro](../target.md#one-metro-for-an-hour) with faults and lost nothing, but has not run at its full rate.

**Test:** `tests/simulator/test_expiry_after_faults.py`

**Cost:** None.

**Failed attempts:** At 80 requests/s, its three cores saturated after five minutes. Nearly every request then got 429, and 363 failed. It recovered within two minutes of getting more cores, and we stopped it.
