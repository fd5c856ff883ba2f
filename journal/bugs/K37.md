# K37: A revoked machine kept its journal connections while a replica was down

**Status:** fixed.

**Found by:** the project's records.

**Symptom:** With one of three replicas down, its connections stayed open. A router that a push had missed trusted it again after each restart.

**Cause:** A replica restarted etcd only while the others were a majority. Routers kept a peer's trust list only in memory.

**Fix:** Without a spare voter, etcd restarts after 5 s, or after 60 s while another replica is restarting for the same reason.
A router saves both trust lists in `witness_directory`.

**Test:** `tests/journal/replicas/test_witnesses.py` and `tests/protocol/test_trust.py::test_list_from_a_peer_survives_a_restart_under_the_same_root`.

**Cost:** With a replica down, a revocation stops writes for each restart of etcd.

**Failed attempts:** None.
