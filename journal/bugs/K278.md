# K278: An exit during a prefill left the owner's engine stopped

**Status:** partly fixed

**Rank:** 2

**Issue:** After the agent and the watchdog have exited cleanly, your own engine can finish a cancelled prefill during a power cut

**Workaround:** Stop the engine too, or use a managed engine

**Open:** The last process to exit must either leave the engine suspended, which is [K300](K300.md), or release it. No process is left to do so later. `tests/node/test_unseen_work.py::test_charged_prefill_stays_suspended_in_a_cut_after_a_clean_exit` shows it.

**Found by:** an independent model-run test

**Symptom:** After the agent and the watchdog had exited with 0, the stop timer suspended the idle engine for good.

**Cause:** A hidden prefill stays charged, and the fix of [K194](K194.md) recorded a clean exit only without charged calls.

**Fix:** An exit during a hidden prefill is clean too. A watchdog that keeps running still enforces the lease.

**Test:** `tests/node/test_unseen_work.py`

**Cost:** As for K194, that prefill may run during a cut once the watchdog has exited. For any other call that is still charged at the exit, see [K300](K300.md).

**Failed attempts:** None.
