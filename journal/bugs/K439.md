# K439: On slow disks, etcd never elected a new leader

**Rank:** 1

**Issue:** If the leader is lost while a majority's fsyncs take over 0.3 s, the journal stops for 4 to 20 s with fsyncs of 0.35 to 0.6 s. With fsyncs of 1 s, it accepts no request until the disks recover or the replica returns

**Workaround:** Raise `election_timeout_ms`

**Status:** partly fixed

**Found by:** an independent model-run test

**Symptom:** With fsyncs of 0.35 s on every replica, the routers lost the journal in 5 of 8 runs, until the disks recovered. Open calls got `journal_unavailable`. No data was lost.

**Cause:** Unlike in [K26](K26.md), etcd committed nothing: its metrics showed no leader, and one fsync every 0.7 s. A voter syncs its vote before it responds, and a candidate starts another
term after 200 to 400 ms. After a leader's kill, elections succeeded in 9 of 9 runs with fsyncs of 0.15 to 0.3 s, and within 15 s in none of 9 with 0.35 to 1.1 s. A leader usually keeps its role on such disks, which hid the bug.

**Fix:** etcd reads its timeout only at its start, but counts it in ticks, and drops those that it misses. So after two fsyncs without a leader, each supervisor suspends etcd for most of the time, until the first commit.
That makes the timeout three fsyncs (`replica/election_clock.py`). A slow leader also keeps its role if its successor would need a slow follower.

If that does not apply, or fails for 16 fsyncs, a supervisor restarts etcd with four times the fsync time as its timeout, up to 10 s.
Once all disks have been fast for 15 s times its position in `replicas`, and a majority votes without it, it restarts etcd with the configured timeout.
etcd serves no metrics before its first election. Until then, the supervisors use the durations of their own state writes, which they exchange.

| Time from the leader's kill to the first commit, with fsyncs of | 0.35 s | 0.6 s | 1.1 s |
|---|---|---|---|
| Release 0.9.0 | 26 s | | 98 s |
| An earlier restart | 18 s | 31 s | 60 s |
| [One etcd process](../replica-restarts.md) for that restart | 12.5 s | 16.5 s | 32 s |
| The slowed clock, in six runs | 4.0 to 5.2 s | 7.0 to 7.7 s | 10 to 16 s |
| The same after [K2181](K2181.md), in one run | 6.0 s | 7.0 s | 12.6 s |

An election and a commit take at least four consecutive fsyncs.

An independent model-run test killed the leader under load, beside one lagging follower with fsyncs of 0.6 s. The first request was accepted after 45 s before these changes, and after 31 s midway through them.
It now takes 8, 11 and 20 s in three runs. With fsyncs of 1 s, four runs accepted no request within 70 s, even with a leader: each commit needs the slow disk, and a call's timeout is 1 s.

**Test:** `tests/journal/replicas/test_slow_disk.py`, which also has the open part, `tests/journal/replicas/test_slow_start.py` and `tests/journal/test_election_timeout.py`.
The testbed's delayed fsync used to restart at each signal. It now ends only with SIGKILL, like a real one.

**Cost:** Open calls can still get `journal_unavailable`. After a restart, a leader's death takes longer to detect until the timeout is lowered.
The restarts that lower it are staggered but not locked, so two can coincide. An independent model-run test saw one stop writes for 4.3 s beside a paused etcd.

**Failed attempts:** If one of two remaining replicas is slow, it wins by itself in 2 to 3.5 s, unless its log is shorter. Then the fast one must win, and resigns while it waits for its only follower.
Three ways to slow only the fast one's clock, so that it passes on its entries and then yields, took 14 to 40 s, against 11 to 20 s for the restart. So that case still restarts etcd.

A timeout of 1,000 ms elected a leader in 3 to 11 s with fsyncs of 0.35 to 1.1 s. As the default, it would lengthen every failover on fast disks from 0.25 s to over 1 s, which is a call's timeout.
Followers that raised their timeouts one at a time, while a leader still existed, made that leader lose its role, and stopped writes for 18.6 s.
