# K278: An exit during a prefill left the owner's engine stopped

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After the agent and the watchdog had exited with 0, the stop timer suspended the idle engine for good.

**Cause:** A hidden prefill stays charged, and the fix of [K194](K194.md) recorded a clean exit only without charged calls.

**Fix:** An exit during a hidden prefill is clean too. A watchdog that keeps running still enforces the lease.

**Test:** `tests/node/test_unseen_work.py`

**Cost:** As for K194, that prefill may run during a cut once the watchdog has exited. For any other call that is still charged at the exit, see [K300](K300.md).

**Failed attempts:** None.
