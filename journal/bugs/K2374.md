# K2374: Power that returned in steps killed the owner's engine

**Status:** fixed

**Found by:** an independent model-run test on real processes. The fix of [K31](K31.md) caused it.

**Symptom:** After 62 s at 0 W, one second of a partial budget got the engine killed, although the full budget followed.

**Cause:** The 60 s counted from the suspension.

**Fix:** For an owner's engine they count only while the lease covers a slot, without a gap.

**Test:** `tests/node/test_watchdog.py::test_power_that_returns_in_steps_continues_an_owners_engine`

**Cost:** None.
