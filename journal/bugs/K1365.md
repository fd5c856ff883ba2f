# K1365: The gate ignored refused requests

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** A model that refused all long prompts was rolled out.

**Cause:** Refusals counted as attempts, but not as misses.

**Fix:** The gate compares the rate of refusals and invalid answers as it does that of misses.

**Test:** `tests/rollouts/test_phases.py::test_faulty_profile_stops_in_the_first_phase_and_reverts`

**Cost:** A new burst of invalid requests in the last phase, which has no other homes to compare with, can stop a rollout.
