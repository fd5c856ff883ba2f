# K1360: A profile's `slots` lowered a home's watts

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** A GPU of 401 W worked under a lease of 200 W.

**Cause:** The default of `active_watts` was derived after the profile had replaced `slots`.

**Fix:** The three keys of the draw come from the homeowner's file.

**Test:** `tests/rollouts/test_profiles.py::test_no_setting_changes_the_draw`

**Cost:** None.
