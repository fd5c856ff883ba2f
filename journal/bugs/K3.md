# K3: A rollback that no witness knows of

**Rank:** 2

**Issue:** A disk that has lost synced writes can vote without them, if no witness of those writes answers, or if the routers lost power too and the other holder stays down for 30 s

**Workaround:** Use disks that honour fsync. If `JournalRegressed` fires, run `force-recovery` on the absent replica

**Details:** A disk that has lost synced writes can vote without them, if no router that saw those writes answers and no history shows the loss. If a router does answer, the journal stops, but a running replica with the only copy can have been overwritten.

**Status:** open, as a [limit](../../README.md#limits) of the design. A killed router is no longer such a case.

**Found by:** the project's records.

**Symptom:** A disk that loses only its last 0.5 s, or whose witnesses are all absent, votes. With a lagging replica it forms a journal without acknowledged writes.

**Cause:** Witnesses learn a replica's history and index five times a second, not with each commit.

**Fix:** Routers know each commit that they acknowledged, and send their latest revision with each witness request.

1. A router writes that revision to a file before it acts on the commit, so a kill loses none. After a crash of its machine, it reports that the file may be outdated.
2. A restarted replica compares that revision with its own after its first commit, before it serves. If a majority is behind, it stores a regression. Replicas pass that on, and none runs etcd until a forced recovery or a restore.
3. Without a leader, only a majority starts: those that run, then those whose logs end last. In a bare majority the longest log wins.
4. If every replica has restarted and the routers have lost power too, a start first waits 30 s for one replica more than a majority ([K1212](K1212.md)).

**Why it remains:** If the routers that saw the writes are silent while others answer, the disks and messages are those of a run without the writes, in which a majority and a router must serve.
A replica that keeps running beside the rolled-back one takes part in no comparison of logs. [The design](../cold-start.md) has both arguments.

**Test:** `tests/journal/replicas/test_unwitnessed_rollback.py`, `tests/journal/test_witness_files.py` and `tests/journal/test_recovery_rules.py`. The first has the expected failure.

**Cost:** After a power cut that includes the routers, a bare majority waits 30 s for one more replica. A regression stops the journal until an operator acts.

**Failed attempts:** By reasoning only: a start cannot require a replica with the routers' latest revision. After an ordinary power cut that revision is in the uncommitted end of the logs, which etcd shows only after an election.
