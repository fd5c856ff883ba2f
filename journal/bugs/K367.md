# K367: With every database damaged, a forced recovery accepted a lagging replica

**Status:** fixed

**Rank:** 2

**Found by:** a model-run review of `test_entry_without_an_intact_copy_becomes_undecodable`, which once reported a lost write

**Symptom:** Each replica had an entry that differed from its checksum. `status` showed no index, and `force-recovery` accepted a replica that had long been down, although two reachable ones had the later writes.

**Cause:** A damaged replica drops its position, so that an intact one is preferred. If all are damaged, nothing was left to compare.

**Fix:** It keeps the position in another field. `status` shows it, and `force-recovery` compares it if no replica has an intact database.
The command also reads the last term and index from each replica's log, and compares those as an election would. The commit indexes, which can be 0.4 s old, decide only if a log is damaged or a supervisor is of release 0.9.0.

The older test's failure was a smaller loss. It killed the replicas under load, and recovered from `a`, which need not be in the last writes' majority. In 24 runs of that form, one left `a` with three writes fewer than the others, none of them acknowledged.
With `a` paused for the last writes, the lost keys were exactly the acknowledged ones that its log lacked, in 2 of 2 runs. etcd's own index shows only what it knows to be committed.

**Test:** `tests/journal/replicas/test_damaged_entries.py::test_forced_recovery_refuses_a_lagging_replica_if_all_are_damaged`, and `tests/journal/replicas/test_forced_recovery.py::test_recovery_refuses_a_replica_whose_log_is_shorter_than_its_index_shows`

**Cost:** To recover from a less advanced replica with less damage, stop the others first.

**Failed attempts:** None.
