# K2500: a home began a switch after its rollout had stopped

**Status:** fixed

**Found by:** the rollouts' model test, with seed 3866

**Symptom:** A home switched to a rollout whose stop was already stored, and reverted afterwards.

**Cause:** The update that found the reason to stop also computed directives that allowed switches. The driver stored the stop, and then sent them.

**Fix:** The directives of that update allow no switch. Seeds 0 to 7,999 pass.

**Test:** `tests/rollouts/test_targets.py::test_every_home_reaches_the_installation_that_the_plan_names[3866]`

**Cost:** None.
