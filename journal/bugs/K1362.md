# K1362: An added GPU missed a rolled-out model

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** It served the local file indefinitely.

**Cause:** The stored installation omitted the models that the home did not use, under the same ID.

**Fix:** The updater reports such an installation with a suffix, so the driver has it switch again.

**Test:** `tests/rollouts/test_targets.py::test_every_home_reaches_the_installation_that_the_plan_names`

**Cost:** The GPU serves the local file until the download has ended.
