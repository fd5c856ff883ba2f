# K1680: systemd removed the capability that protects the updater

**Status:** fixed

**Found by:** an independent model-run review

**Symptom:** By the unit's effective settings, the agent could write releases through the updater's `/proc/PID/root`.

**Cause:** `ProtectClock` removes `CAP_WAKE_ALARM` from the bounding set.

**Fix:** The unit has `CAP_BLOCK_SUSPEND`. The updater is also not dumpable, which covers homes that keep the old unit.

**Test:** `tests/operations/test_fleet_file.py::test_updater_keeps_the_capability_that_hides_it_from_the_agent`, by `systemd-analyze`; `tests/rollouts/test_trial.py::test_updater_is_not_dumpable`. The unit has not been started under systemd.

**Cost:** None.
