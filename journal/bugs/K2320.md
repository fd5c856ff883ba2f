# K2320: A revert that failed its trial left a home marked as failed for good

**Status:** fixed

**Found by:** 600 further seeds of the rollouts' model test, of which 2 failed

**Symptom:** A home's trial failed on leaving a withdrawn rollout, so it kept the new installation. Later its status stayed `reverting`, or a GPU that its owner added never got the rolled-out model.

**Cause:** The failure named the running installation, and nothing cleared it. It excluded that installation as a target, and the driver took it for a failure of the newest rollout.

**Fix:** Such a failure counts only while the home could still return to an older installation.

**Test:** `tests/rollouts/test_targets.py::test_every_home_reaches_the_installation_that_the_plan_names`, with the seeds 322, 599 and 2346

**Cost:** None.
