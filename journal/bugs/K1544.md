# K1544: A repeated `rollout start --force` skipped the gate

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** A slow model reached every home in the first phase, and stayed after the rollback.

**Cause:** The second call made the first call's rollout final.

**Fix:** An identical call changes nothing. With other settings for the same profile and homes, it withdraws the unfinished rollout.

**Test:** `tests/rollouts/test_failed_releases.py::test_commands_name_the_cause_of_bad_input`

**Cost:** None.
