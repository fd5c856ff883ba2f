# K439: On slow disks, etcd never elected a new leader

**Severity:** availability

**Issue:** If a needed replica's fsyncs take over 0.3 s, the journal can stop for 20 s, or until the disks recover

**Workaround:** Raise `election_timeout_ms`

**Status:** partly fixed

**Found by:** an independent model-run test

**Symptom:** With fsyncs of 0.35 s on every replica, the routers lost the journal in 5 of 8 runs, until the disks recovered. Open calls got `journal_unavailable`. No data was lost.

**Cause:** Unlike in [K26](K26.md), etcd committed nothing: its metrics showed no leader, and one fsync every 0.7 s. A voter syncs its vote before it responds, and a candidate starts another
term after 200 to 400 ms. After a leader's kill, elections succeeded in 9 of 9 runs with fsyncs of 0.15 to 0.3 s, and within 15 s in none of 9 with 0.35 to 1.1 s. A leader usually keeps its role on such disks, which hid the bug.

**Fix:** After ten fsyncs without a leader or a commit, while any replica's fsyncs exceed `election_timeout_ms`, a supervisor restarts etcd with four times that fsync time as its timeout, up to 10 s.
Once all disks have been fast for 15 s times its position in `replicas`, and a majority votes without it, it restarts etcd with the configured timeout.

etcd serves no metrics before its first election. Until then, the supervisors use the durations of their own state writes, which they exchange.

Still open: the outage under Cost. A supervisor of 0.7.0 never raises the timeout.

**Test:** `tests/journal/replicas/test_slow_disk.py::test_leader_is_elected_although_each_fsync_exceeds_the_election_timeout` and `tests/journal/test_election_timeout.py`.
`tests/journal/replicas/test_slow_start.py` covers a start, and `tests/journal/test_election_timeout.py::test_election_timeout_rises_within_5_seconds_on_slow_disks` shows the open part.

**Cost:** The outage still lasts about 25 s with fsyncs of 0.35 s, 40 s with 0.6 s and 70 s with 1.1 s, and longer if a supervisor restarts too. Open calls can therefore still get `journal_unavailable`.
Each restart loads the database twice, which can prolong an outage whose disks recover meanwhile; only small databases were measured. Until the timeout is lowered, a leader's death takes that long to detect.
The restarts that lower it are staggered but not locked, so two can coincide and stop writes until one has ended.

**Failed attempts:** A timeout of 1,000 ms elected a leader in 3 to 11 s with fsyncs of 0.35 to 1.1 s. As the default, it would lengthen every failover on fast disks from 0.25 s to over 1 s, which is a call's timeout.

An independent model-run test of the fix saw two things once each. The restart that lowers the timeout stopped writes for 4.3 s beside a paused etcd. With fsyncs of 2.5 s, the timeout was not raised within 98 s.
