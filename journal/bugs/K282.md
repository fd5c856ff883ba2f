# K282: One damaged database can spread to all three replicas

**Severity:** wrong

**Issue:** A damaged leader can copy its database to a replica that is far behind, if no checksum shows the damage, or if that replica returns from a pause or a partition before the next check. An operator must then choose the data. Damage without a checksum can be served meanwhile, and is lost data if every replica got the copy

**Workaround:** Use a file system with checksums, and follow [the runbook](../../docs/journal.md#the-replicas-data-differ)

**Status:** partly fixed. The reported sequence now heals without an operator, and a copy and its source no longer evict the third replica. These remain:

- A leader that is damaged while it serves can send a snapshot before its next check, to a replica whose etcd kept running through a pause or a partition. So can one of 0.7.0, one whose supervisor does not answer, and one whose disk had no room for the copy that is verified before an election.
  Both replicas then stop. Of three, the intact one needs `force-recovery`.
- Damage that no checksum covers (see [K90](K90.md)) is served by the source and its copy, unless part 5 finds it. For a value that was written after the copy's replica stopped, no fix is possible: the two then hold what they would after an intact write of the damaged bytes, and must serve. The third keeps its data and `status` exits 1, but an operator must choose.
  If the third is far enough behind to get a snapshot too, etcd overwrites it, and the data is lost.
- By reading, a replica is not marked as a copy if it is killed within about 0.4 s of the snapshot's arrival, or runs 0.7.0.

**Found by:** an independent model-run test.

**Symptom:** One replica was down across an etcd snapshot (10,000 entries). After a power cut, two bits flipped in a second replica's database, and these two booted first.
The third, with the only good copy, was then called damaged and overwritten. Two stored completions gave 410, and `status` exited 0. The good data remained only in its `archived/`.

**Cause:** A member votes and can lead before its data is checked, because the comparison needs commits. As the leader, it sends its database to the lagging member as a Raft snapshot.
`supervisor/data_check.py` counts that copy as an independent opinion, so the two are intact and outvote the third. `check_source` guards only rejoins and backups.
By reading, the same holds for a leader that is disputed or is damaged between two comparisons, and with five replicas two equal damaged copies are never replaced.

**Fix:** Seven parts.

1. Each entry has a checksum ([K90](K90.md)), so a replica is judged on its own data (`supervisor/checksum_scan.py`). If no replica serves, it scans a restored copy of its database before it can vote.
   It scans its running member before it serves, and periodically. A damaged one stops and rejoins.
2. A replica records `is_unconfirmed_copy` when etcd's metrics show a received snapshot, until it has equalled all others. An eviction by hash needs two replicas without that mark, and valid checksums in the majority.
3. A comparison continues until a majority is equal, so two equal damaged databases of five no longer confirm each other.
4. Damage that all voters share, or that a restore installs, is replaced by an undecodable value. Otherwise every replica would stop for it.
   A start without a leader cannot compare the databases, so there they do all stop, until `force-recovery`.
5. If no replica serves, the scan of part 1 remembers up to 500,000 values without a checksum, in memory (`supervisor/prior_values.py`). If a snapshot then changes one, the replica stops, and it gives no hash before it knows. So neither it nor its source serves.
6. Before a replica that may need a snapshot starts etcd, each running one verifies its checksums, and stops if it is damaged (`supervisor/scan_requests.py`). One that restarts etcd without a leader, beside a restarted peer, scans a copy as in part 1, because it serves no reads until the election.
7. A serving replica verifies its checksums after it has received a snapshot, and when another turns stale. The periodic check can be hours away on a large database.

**Test:** `tests/journal/replicas/test_damaged_entries.py`, on real replicas. Damage without a checksum is an expected failure in `tests/known_issues/test_replicas.py`.

**Cost:** Each start and each periodic check reads the whole database through etcd's gateway, and a start without a leader also copies and reads it once more. This was not measured on a large database.
Such a start also waits for that scan. With 157 MB and a scan at every start, a follower's restart took 52 s instead of 24 s, and an outage with another replica down 46 s instead of 29 s (one run each, on shared cores). A replica that gets a snapshot in such a start reads its database once more. Five replicas hash two pairs instead of one. With one replica of three down, a damaged entry on a second stops the journal, which used to serve on.

**Failed attempts:** None was built. We rejected these by reading:

- Letting a damaged member vote until an intact one leads. etcd has no voter that cannot lead, and as the leader it overwrites whoever lags.
- Keeping a copy and its source from serving. Two intact replicas would then wait for the third after each snapshot.
- Hashing in isolation, before the election. Without a leader etcd does not serve its client address, and replicas that have compacted to different revisions have no comparable hash.
- Keeping an unchecked member from leading. After a power cut all are unchecked, and beside a lagging member only the damaged one can be elected.
- Never evicting a replica for its hash. The two damaged replicas would still serve wrong data, and a single damaged one would no longer be repaired.

With parts 1 to 5 only, a replica test lost the value on all three replicas in 1 of 4 full runs: the leader was damaged while it served, and sent its database to both others as they restarted.
We first marked that outcome as an expected failure, which was wrong. Parts 6 and 7 fix it, and the same sequence must now recover without an operator.
A throttled follower's scan delayed another's restart by over 130 s. Asking only the leader lost data ([K511](K511.md)), and was undone.
Keeping a hard link to the database that a snapshot replaces was rejected by reading: that file lacks the later writes, and etcd supports no way to merge two databases.
