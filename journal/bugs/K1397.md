# K1397: replacing a replica pauses writes again

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Cause:** A supervisor reads `replicas` only at its start, so the replacement joins only after one of the two voters has restarted.

**Test:** `tests/journal/replicas/test_membership.py::test_replacement_votes_before_the_others_restart_and_keeps_its_vote`, `tests/operations/test_installer.py` and `tests/operations/test_fleet_file.py`

**Fix:** A supervisor answers a new replica whose `replicas` differs from its own only by one absent name, so that replica joins at once. It counts toward no majority of supervisors until their restart.
The installer waits for its vote before it restarts a replica. If it has not started, `push` installs the other machines first.

An independent test's script, which had shown the pause, then had no failure in 785 calls.

**Cost:** Beside supervisors of release 0.9.0, the installer waits 300 s in vain, and the pause remains. Revoking the old replica pauses writes once, as before.
