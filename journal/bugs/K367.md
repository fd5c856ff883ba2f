# K367: With every database damaged, a forced recovery accepted a lagging replica

**Status:** partly fixed

**Rank:** 2

**Issue:** `force-recovery` cannot tell that another replica has a few more writes

**Workaround:** Recover from the last leader, if its disk survives

**Found by:** a model-run review of `test_entry_without_an_intact_copy_becomes_undecodable`, which once reported a lost write

**Symptom:** Each replica had an entry that differed from its checksum. `status` showed no index, and `force-recovery` accepted a replica that had long been down, although two reachable ones had the later writes.

**Cause:** A damaged replica drops its position, so that an intact one is preferred. If all are damaged, nothing was left to compare.

**Fix:** It keeps the position in another field. `status` shows it, and `force-recovery` compares it if no replica has an intact database.

The older test's failure is a smaller loss, which is documented and remains. It killed the replicas under load, and recovered from `a`, which need not be in the last writes' majority. In 24 runs of that form, one left `a` with three writes fewer than the others, none of them acknowledged.
With `a` paused for the last writes, the lost keys were exactly the acknowledged ones that its log lacked, in 2 of 2 runs. No index shows such a short difference, since etcd reports only what it knows to be committed. So that test rightly stops its load first.

**Test:** `tests/journal/replicas/test_damaged_entries.py::test_forced_recovery_refuses_a_lagging_replica_if_all_are_damaged`. The remainder has no expected failure, because real replicas must be killed within one round of replication.

**Cost:** To recover from a less advanced replica with less damage, stop the others first.

**Failed attempts:** None.
