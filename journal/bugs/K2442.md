# K2442: a prefill ran through a cut after the engine's identification had failed

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The owner's PID file got the ID of a process that had exited. A real vLLM then computed a long prefill at 0 W, under a watchdog and under a guard.

**Cause:** The watchdog kept the recorded process ([K2390](K2390.md)), but the record took any `process_error` to mean that no process runs. So work that no gauge shows counted as none.

**Fix:** The record says whether the watchdog controls a process. Its hidden and abandoned work then counts despite the error, for the watchdog, the guard, the stop timer and the agent.

**Test:** `tests/node/test_exits.py::test_engine_state_after_exits`, with the step `write_stale_pid`

**Cost:** The record of an engine has one more field.
