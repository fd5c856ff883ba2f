# K194: A clean exit left the owner's engine stopped

**Status:** partly fixed

**Rank:** 2

**Issue:** After the agent and the watchdog have exited cleanly, your own engine can finish a cancelled prefill during a power cut

**Workaround:** Stop the engine too, or use a managed engine

**Open:** The last process to exit must either leave the engine suspended, which is [K300](K300.md), or release it. No process is left to do so later. `tests/node/test_unseen_work.py::test_abandoned_prefill_stays_suspended_in_a_cut_after_a_clean_exit` shows it.

**Found by:** an independent model-run test

**Symptom:** The idle engine was stopped seconds after the agent's exit, and nothing continued it.

**Cause:** The watchdog left its stop timer armed for a prefill that might still run.

**Fix:** The agent records a clean exit. A watchdog that ends afterwards cancels the timer, and continues a suspended engine.

**Test:** `tests/node/test_unseen_work.py`

**Cost:** Abandoned work may then run during a cut. An external watchdog that is stopped before the agent still leaves the timer armed.

**Failed attempts:** None.
