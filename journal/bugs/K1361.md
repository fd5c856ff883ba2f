# K1361: The rollback of an older rollout undid the newest

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** Two of five homes went back to the first model.

**Cause:** The driver and the updater compared whole installation IDs, which the withdrawal changed.

**Fix:** Both compare the newest rollout that an installation includes ([rollout-targets.md](../rollout-targets.md)).

**Test:** `tests/rollouts/test_targets.py::test_every_home_reaches_the_installation_that_the_plan_names`

**Cost:** None.
