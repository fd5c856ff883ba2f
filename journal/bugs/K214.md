# K214: `push --restart` could not change a replica's address

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** No replica restarted, and the push failed after 300 s.

**Cause:** The installer required `journal status` to pass with the new file, while the replica still ran at its old address.

**Fix:** It keeps the previous file until the replica has restarted, and accepts a healthy status by either. `generate` refuses new ports on several
replicas of a metro at once, after which no majority would find each other.

**Test:** `tests/operations/test_installer.py::test_replica_restarts_when_one_gets_a_new_port` and
`test_new_ports_on_two_replicas_at_once_are_refused`.

**Cost:** Replicas change their addresses one push at a time.

**Failed attempts:** None.
