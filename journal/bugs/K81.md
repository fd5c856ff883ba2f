# K81: The test of `force-recovery` accepted lost writes

**Status:** fixed.

**Found by:** the project's records.

**Symptom:** It left out each writer's last acknowledged write.

**Cause:** [K2](K2.md).

**Fix:** The exception is gone.

**Test:** `test_operator_forces_recovery_and_the_old_members_are_shut_out` in `tests/journal/replicas/test_restore.py`.

**Cost:** None.

**Failed attempts:** None.
