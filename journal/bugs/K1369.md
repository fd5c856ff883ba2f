# K1369: The updater took the panel's only connection

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** The home never switched, or lost its lease.

**Cause:** The updater polled on its own persistent connection.

**Fix:** It reads the agent's lease, and asks the panel only while that shows no power, on a new connection each time.

**Test:** `tests/rollouts/test_updater.py::test_updater_keeps_no_connection_to_the_panel`

**Cost:** None.
