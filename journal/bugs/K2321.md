# K2321: A backward step of a home's clock failed its trial

**Status:** fixed

**Found by:** a lead of an independent model-run test, reproduced in a unit test

**Symptom:** After the step, the trial ignored the new agent's status until it timed out.

**Cause:** It took any status from before its own start for the old agent's.

**Fix:** Only a status from just before the start is the old agent's. An older one would have been refused as stale, so it shows a step.

**Test:** `tests/rollouts/test_trial.py::test_trial_passes_after_the_clock_has_stepped_back`

**Cost:** None.
