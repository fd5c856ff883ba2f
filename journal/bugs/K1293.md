# K1293: A router's pause counted as a home's work

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A pause of 150 s gave `busy_s` 151 for 4 s of work.

**Cause:** An attempt counted until its router ended it.

**Fix:** The time is credited in short steps, and a gap between two steps does not count.

**Test:** `tests/ledger/test_observations.py::test_suspension_of_the_router_is_no_busy_time`
