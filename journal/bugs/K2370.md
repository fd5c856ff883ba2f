# K2370: A guard that could not identify the engine continued it during a cut

**Status:** fixed

**Found by:** an independent model-run test on real processes. The guard of [K194](K194.md) caused it.

**Symptom:** At 0 W, the watchdog got SIGTERM, and the suspended engine then ran with neither a guard nor a stop timer. Its PID file had been deleted, or its user had started another process.

**Cause:** The guard identified the engine anew, and took a failure for its exit.

**Fix:** The guard keeps the process that the record names, as the watchdog does since [K2390](K2390.md). Only that process's exit ends the guard early.

**Test:** `tests/node/test_exits.py::test_engine_state_after_exits`, in the rows with `delete_pid`

**Cost:** None.
