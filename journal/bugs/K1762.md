# K1762: A GPU without power is not tested by a rollout

**Status:** partly fixed

**Rank:** 3

**Issue:** With power for only some GPUs, a rollout does not test one that has completed no request under the old agent, or that the budget does not cover even alone. Nor does it compare the speed of one that gets no power for 60 s after the trial

**Workaround:** Start with homes that have power for all GPUs

**Found by:** an independent model-run test of the fix of [K1359](K1359.md)

**Symptom:** With power for one of two GPUs and steady load, a home kept its permit for the whole `--trial-s`, and then passed without a request on its second GPU.

**Cause:** The busy GPU kept the power, and a probe preempts no request.

**Fix:** During a trial, a GPU that has completed a request takes no new work while another that needs its power has completed none. That ends 60 s after its own streams have, and until they end the trial neither passes nor times out. On real processes with power for one of two GPUs and long streams, the rollout had completed after 40 s with one GPU untested. It now completes after 61 s with both tested. A probe that found no power does not fail a GPU.

**Test:** `tests/rollouts/test_trial.py::test_busy_gpu_gives_its_power_to_one_that_the_trial_has_not_tested`, `test_busy_gpu_yields_for_as_long_as_its_streams_last`, `test_trial_neither_passes_nor_fails_while_a_gpu_yields_its_power`, `tests/rollouts/test_phases.py::test_gpu_without_power_holds_no_permit_for_the_whole_trial`, and the expected failure `test_phase_needs_a_probe_of_each_gpu`

**Cost:** Such a home takes no new work, and keeps its permit, while its first GPU's streams end.

**Why it remains:** A test of a GPU that the budget does not cover would exceed the lease. One that has never served may be broken, and must not fail the new profile. A probe of its speed looks like a customer's request to the agent, so it could take the power only by cutting a stream.

**Failed attempts:** Waiting for such a GPU was the first rule. The home kept its permit for the whole `--trial-s`, and passed untested all the same. Waiting without a limit would let one home's budget stop a rollout.
