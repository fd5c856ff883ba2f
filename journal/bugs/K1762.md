# K1762: A GPU without power is not tested by a rollout

**Status:** partly fixed

**Rank:** 3

**Issue:** A rollout does not test a home's GPU whose power another GPU uses throughout

**Workaround:** Start with homes that have power for all GPUs

**Found by:** an independent model-run test of the fix of [K1359](K1359.md)

**Symptom:** With power for one of two GPUs and steady load, a home kept its permit for the whole `--trial-s`, and then passed without a request on its second GPU.

**Cause:** The busy GPU keeps the power, and a probe preempts no request.

**Fix:** The wait ends after 60 s, and a probe that found no power no longer fails the GPU, which had stopped 1 of 8 harmless rollouts. Such a GPU is still untested; that needs the other GPU to be drained on every router.

**Test:** `tests/rollouts/test_phases.py::test_gpu_without_power_holds_no_permit_for_the_whole_trial`, and the expected failure `test_phase_needs_a_probe_of_each_gpu`

**Cost:** None.
