# K439: On slow disks, etcd never elected a new leader

**Rank:** 1

**Issue:** If the leader is lost while a majority's fsyncs take over 0.3 s, the journal stops for about 50 times an fsync's duration

**Workaround:** Raise `election_timeout_ms`

**Status:** partly fixed

**Found by:** an independent model-run test

**Symptom:** With fsyncs of 0.35 s on every replica, the routers lost the journal in 5 of 8 runs, until the disks recovered. Open calls got `journal_unavailable`. No data was lost.

**Cause:** Unlike in [K26](K26.md), etcd committed nothing: its metrics showed no leader, and one fsync every 0.7 s. A voter syncs its vote before it responds, and a candidate starts another
term after 200 to 400 ms. After a leader's kill, elections succeeded in 9 of 9 runs with fsyncs of 0.15 to 0.3 s, and within 15 s in none of 9 with 0.35 to 1.1 s. A leader usually keeps its role on such disks, which hid the bug.

**Fix:** After ten fsyncs without a leader or a commit, while any replica's fsyncs exceed `election_timeout_ms`, a supervisor restarts etcd with four times that fsync time as its timeout, up to 10 s.
If the fsyncs exceed 1.6 times the timeout, it waits only for one fsync and 2 s. The count alone made the second replica wait for the first one's restart, because a lone replica starts no election.
Once all disks have been fast for 15 s times its position in `replicas`, and a majority votes without it, it restarts etcd with the configured timeout.

etcd serves no metrics before its first election. Until then, the supervisors use the durations of their own state writes, which they exchange.

Still open: the outage under Cost. It is now nearly all the restart: the log's check, and etcd's two starts. etcd reads its timeout only at its start.

**Test:** `tests/journal/replicas/test_slow_disk.py::test_leader_is_elected_although_each_fsync_exceeds_the_election_timeout` and `tests/journal/test_election_timeout.py`.
`tests/journal/replicas/test_slow_start.py` covers a start, and the last assertion of the first test shows the open part.

**Cost:** The outage still lasts 18 s with fsyncs of 0.35 s, 31 s with 0.6 s and 60 s with 1.1 s (one run each; 0.9.0 had 26 s and 98 s for the first and the last), and longer if a supervisor restarts too. Open calls can therefore still get `journal_unavailable`.
Each restart loads the database twice, which can prolong an outage whose disks recover meanwhile; only small databases were measured. Until the timeout is lowered, a leader's death takes that long to detect.
The restarts that lower it are staggered but not locked, so two can coincide and stop writes until one has ended.

**Failed attempts:** A timeout of 1,000 ms elected a leader in 3 to 11 s with fsyncs of 0.35 to 1.1 s. As the default, it would lengthen every failover on fast disks from 0.25 s to over 1 s, which is a call's timeout.

Followers that raise their timeouts one at a time, while a leader still exists, did not help. With fsyncs of 0.35 s, the leader lost its role 3 s after the first follower had stopped, so the precaution itself stopped writes for 18.6 s.
With 0.6 s, no follower had restarted after 44 s, when the leader lost its role by itself. In both runs, a later kill of the leader left no gap of over four fsyncs and a second. That change was not kept.

An independent model-run test saw once that the restart that lowers the timeout stopped writes for 4.3 s beside a paused etcd.
