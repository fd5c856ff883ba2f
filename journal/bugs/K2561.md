# K2561: a guard withheld a home's whole budget without a limit

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K2391](K2391.md) caused it, and no release has it.

**Symptom:** Two suspended engines were removed, and the budget covered only the smaller. Their replacement still had a lease of 0 W after 150 s.

**Cause:** The guard renewed the reservations of all removed engines while the cheapest fitted, also once that ran.

**Fix:** A guard reserves only for a suspended engine that the budget covers, and releases each engine as soon as it runs.

**Test:** `tests/node/test_removed_engines.py`

**Cost:** None.
