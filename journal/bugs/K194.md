# K194: A clean exit left the owner's engine stopped

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The idle engine was stopped seconds after the agent's exit, and nothing continued it.

**Cause:** The watchdog left its stop timer armed for a prefill that might still run.

**Fix:** The agent records a clean exit. A watchdog that ends afterwards cancels the timer, and continues a suspended engine.

**Test:** `tests/node/test_unseen_work.py`

**Cost:** Abandoned work may then run during a cut. An external watchdog that is stopped before the agent still leaves the timer armed.

**Failed attempts:** None.
