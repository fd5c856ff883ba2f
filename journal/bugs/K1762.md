# K1762: A GPU without power is not tested by a rollout

**Status:** partly fixed

**Rank:** 3

**Issue:** A rollout does not test a home's GPU that gets no power for 60 s, as when another GPU's streams last longer

**Workaround:** Start with homes that have power for all GPUs

**Found by:** an independent model-run test of the fix of [K1359](K1359.md)

**Symptom:** With power for one of two GPUs and steady load, a home kept its permit for the whole `--trial-s`, and then passed without a request on its second GPU.

**Cause:** The busy GPU kept the power, and a probe preempts no request.

**Fix:** During a trial, a GPU that has completed a request takes no new work while another that needs its power has completed none, for at most 60 s. The rollout's wait also ends after 60 s, and a probe that found no power does not fail the GPU.

**Test:** `tests/rollouts/test_trial.py::test_busy_gpu_gives_its_power_to_one_that_the_trial_has_not_tested`, `tests/rollouts/test_phases.py::test_gpu_without_power_holds_no_permit_for_the_whole_trial`, and the expected failure `test_phase_needs_a_probe_of_each_gpu`

**Cost:** Such a home takes no new work while its first GPU's streams end.

**Why it remains:** The test would need either power above the lease, or to cut a stream. Waiting without limit would let one home's budget stop a rollout.
