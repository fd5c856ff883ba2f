# K278: A charged prefill could run through a cut after a clean exit

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After the agent and the watchdog had exited with 0, the stop timer suspended the idle engine for good. After the first fix, a hidden prefill could run during a cut instead.

**Cause:** As in [K194](K194.md).

**Fix:** The guard of K194.

**Test:** `tests/node/test_exits.py::test_engine_state_after_exits`, in the rows with a cut after the watchdog's exit

**Cost:** As for K194.
