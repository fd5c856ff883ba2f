# K1366: Another server on a managed engine's port escaped the lease

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** An earlier server ran the requests, and still computed 8 s after a cut.

**Cause:** The watchdog trusted any live child.

**Fix:** It starts no engine while the port is taken, and ends one that does not hold the port once that answers.

**Test:** `tests/node/test_engine_sizes.py::test_engine_does_not_run_while_another_process_has_its_port`

**Cost:** Without `CAP_SYS_PTRACE`, a server of the same `engine_user` that takes the port during the load is not detected.
