# K1763: A home could not be given the profile that it had failed

**Status:** fixed

**Found by:** an independent model-run test. The fixes of [K1368](K1368.md) and [K1371](K1371.md) caused it.

**Symptom:** The repeated rollout was "complete", and the home stayed on the old model.

**Cause:** The home reported that the rollout changes nothing, since the plan already had that profile for it.

**Fix:** A home with an earlier failure counts as affected by each rollout that selects it.

**Test:** `tests/rollouts/test_targets.py::test_next_rollout_does_not_give_a_home_the_profile_that_it_has_failed`

**Cost:** None.
