# K2390: a restarted watchdog did not control an engine that it could not identify

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After a watchdog's restart, an owner's engine computed a cancelled request at 0 W, or stayed suspended after the cut. Its PID file had been deleted, or its user had started a second process.

**Cause:** Any failed identification dropped the process and cancelled the stop timer. Only the guard took the process from the engine's record ([K2370](K2370.md)).

**Fix:** After a failed identification, the watchdog and the guard both go on signalling the recorded process while it lives. The error still stops new work. The guard's own adoption is deleted.

**Test:** `tests/node/test_exits.py::test_restarted_watchdog_controls_an_engine_that_it_cannot_identify`

**Cost:** None.
