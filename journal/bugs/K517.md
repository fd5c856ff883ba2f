# K517: Installing this release broke a running watchdog of 0.7.0

**Status:** fixed

**Found by:** an independent model-run test. The fixes that added fields to the engine's record caused it.

**Symptom:** If the engine restarted between the install and the restart of the units, its GPU was withheld, and `node status` exited 0.

**Cause:** The old watchdog starts its stop timer from the installed package. The new timer failed to map the old, shorter record.

**Fix:** The timer extends the file, as the agent and the watchdog do. The other children that are started from the package are the replica's watchdog, the token counter and an agent's own watchdog.

**Test:** `tests/node/test_command.py::test_stop_timer_arms_on_the_shorter_record_of_a_0_7_0_watchdog`

**Cost:** None.

**Failed attempts:** None.
