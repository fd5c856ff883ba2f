# K2562: two guards of removed engines each spent the whole budget

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K2445](K2445.md) caused it, and no release has it.

**Symptom:** Two engines of 401 W, removed in two restarts during one cut, both computed under 480 W.

**Cause:** A guard of removed engines ignored the reservations of others.

**Fix:** Every guard subtracts them, as the watchdog does.

**Test:** `tests/node/test_removed_engines.py`

**Cost:** Such engines resume in turn, and each takes its watts for up to 120 s.
