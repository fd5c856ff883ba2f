# K2373: Beside a watchdog of 0.9.0, a clean stop left the owner's engine suspended

**Status:** fixed

**Found by:** an independent model-run test on real processes. The fix of [K194](K194.md) caused it.

**Symptom:** After an upgrade by hand that restarted only the agent, a clean stop of both left the engine stopped for good.

**Cause:** The agent no longer wrote the field by which that watchdog recognizes a clean exit.

**Fix:** The agent writes it again.

**Test:** `Home.stop_agent` in `tests/node/test_exits.py` checks the field after each exit.

**Cost:** If that watchdog exits before the agent, the engine stays suspended until a watchdog runs. The upgrade steps therefore restart both.
