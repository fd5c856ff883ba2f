# K1363: A failed revert pinned a withdrawn profile

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** A busy GPU failed the revert's trial, and the home went back to the bad model permanently.

**Cause:** The updater undid any failed switch, and then excluded its target.

**Fix:** A revert is never undone, and no recorded failure prevents one.

**Test:** `tests/rollouts/test_targets.py::test_every_home_reaches_the_installation_that_the_plan_names`

**Cost:** If the old installation is really broken, the home is down instead of on the stopped profile.
