# K1368: Unaffected homes filled the first phase

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** A bad model then reached all of its homes at once.

**Cause:** The driver selected homes by their installations' IDs.

**Fix:** Each home reports whether the profile changes it, and phases count only those that it does.

**Test:** `tests/rollouts/test_targets.py::test_first_phase_has_a_home_that_the_profile_changes`

**Cost:** An updater of 0.9.0 does not report that, and counts as affected.
