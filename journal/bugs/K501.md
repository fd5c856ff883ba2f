# K501: `node status` reported a failure for a restart that only waited

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A managed llama-server was killed during a pause, and `node status` exited with 1 until the pause ended.

**Cause:** Since the fix of [K409](K409.md), the restart waits for the pause's end, but the recorded error was still only the exit.

**Fix:** After the exit of an engine that has served, the error also says that its start waits, which is no failure ([K456](K456.md)). A failed start remains one.

**Test:** `test_deferred_restart_is_a_failure_only_after_a_failed_start` in `tests/node/test_paused_starts.py`

**Cost:** None.

**Failed attempts:** None.
