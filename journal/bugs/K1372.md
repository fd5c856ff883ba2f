# K1372: A stopped rollout continued in a complete metro

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** That metro kept the profile, and a late home switched to it.

**Cause:** A metro made the rollout final when it had completed it alone.

**Fix:** A rollout is final once every metro has completed it. Until then a stop reverts all ([rollout-targets.md](../rollout-targets.md)).

**Test:** `tests/rollouts/test_targets.py::test_every_home_reaches_the_installation_that_the_plan_names`

**Cost:** A complete metro's driver reads the other metros' progress every 10 s until then.
