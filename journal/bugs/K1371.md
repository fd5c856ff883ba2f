# K1371: The next rollout restored a failed profile

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** A home that was too slow with a model got it again, untested.

**Cause:** The new progress record had no results.

**Fix:** It keeps the failed homes, and holds each until a rollout selects and tests it.

**Test:** `tests/rollouts/test_targets.py::test_next_rollout_does_not_give_a_home_the_profile_that_it_has_failed`

**Cost:** Profiles still merge, so such a home gets a later fix only if it then passes with both.
