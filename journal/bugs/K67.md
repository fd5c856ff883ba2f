# K67: An hour of retention at full load is unverified

**Status:** partly fixed; the manual claims no such run

**Found by:** the project's records

**Symptom:** `scripts/soak` last ran on 0.3.0, and no seed of random faults lasts until outcomes expire.

**Cause:** The run needs many idle cores.

**Fix:** Three seeds run until their outcomes expire, with a retention of 400 s. `scripts/soak` has still not run, as docs/journal.md says.

**Test:** `tests/simulator/test_expiry_after_faults.py`

**Cost:** None.

**Failed attempts:** The run was not tried.
