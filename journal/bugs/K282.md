# K282: One damaged database can spread to all three replicas

**Status:** open. It loses acknowledged data with one damaged disk of three. The fix of [K90](K90.md) added the eviction of the intact replica.

**Found by:** an independent model-run test.

**Symptom:** One replica was down across an etcd snapshot (10,000 entries). After a power cut, two bits flipped in a second replica's database, and these two booted first.
The third, with the only good copy, was then called damaged and overwritten. Two stored completions gave 410, and `status` exited 0. The good data remained only in its `archived/`.

**Cause:** A member votes and can lead before its data is checked, because the comparison needs commits. As the leader, it sends its database to the lagging member as a Raft snapshot.
`supervisor/data_check.py` counts that copy as an independent opinion, so the two are intact and outvote the third. `check_source` guards only rejoins and backups.
By reading, the same holds for a leader that is disputed or is damaged between two comparisons, and with five replicas two equal damaged copies are never replaced.

**Fix:** None. The design that we would build has two parts:

1. Record in `state.db`, and report to the peers, that a database came from another replica's snapshot. Until a third replica has matched it, a copy and its source count as one opinion.
   Nothing is then evicted or served on the strength of a copy. The mark must be durable before etcd installs the snapshot, and replicas of 0.7.0 do not report it.
2. Keep the lagging replica's old database until then, or store a checksum with each value, so that something can decide between the source and the third replica.

Part 1 alone makes two intact replicas wait for the third whenever one has caught up by snapshot, which breaks the promise that a majority serves. After real damage, it leaves a tie that only an operator can resolve.

**Test:** `test_one_damaged_database_does_not_overwrite_the_intact_replicas` in `tests/known_issues/test_replicas.py`, an expected failure on real replicas.

**Cost:** None yet.

**Failed attempts:** None was built: the bug was found in the round's last half hour, too late to test a change to the replicas' stored state. We rejected three smaller changes by reading:

- Hashing in isolation, before the election. Without a leader etcd does not serve its client address, and replicas that have compacted to different revisions have no comparable hash.
- Keeping an unchecked member from leading. After a power cut all are unchecked, and beside a lagging member only the damaged one can be elected.
- Never evicting a replica for its hash. The two damaged replicas would still serve wrong data, and a single damaged one would no longer be repaired.
