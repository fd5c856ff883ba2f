# K533: A start of all replicas on slow disks took minutes

**Rank:** 2

**Issue:** With fsyncs of 0.5 to 0.8 s, a start of all replicas takes 35 to 45 s

**Workaround:** Use faster disks

**Status:** partly fixed

**Found by:** an independent model-run test

**Symptom:** After a power cut, with `election_timeout_ms = 3000`, the first write took much longer than in 0.7.0. No data was lost.

| Each replica's fsync | 0.7.0 | Before the fix | After it |
|---|---|---|---|
| 0, 0.8 s, one down | 29 s | 247 s | 93 and 96 s |
| 0.7 s on all three | 23 s | None in 240 s, and none in 420 s | 95 and 89 s |

With the default election timeout, a router had no write for 130 s with fsyncs of (0, 0.6 s, down) or (0, 0, 0.5 s, down, down). After the fix, those gaps were 73 and 64 s in one run each, and none of 6,515 writes was lost.

**Cause:** The checks of a start, which 0.7.0 lacks, need several consecutive writes. Each had a fixed timeout of 2 s, but waits for several fsyncs. One timeout repeated the whole comparison, and the start timeout then restarted etcd ([K541](K541.md)).

**Fix:** Those writes get ten times the slowest supervisor's state write, from 2 to 30 s. The probes on which the rules decide, and the writes that sync the log, keep their 2 s.

Still open: such a start takes about 1.6 times as long as in 0.7.0. In the runs with the default timeout, the slow replica then reported "no write has committed through etcd for 5 s" although the journal served. `journal status` and a rejoin keep their 2 s, so by reading they can still fail on such disks.

**Test:** `tests/journal/test_slow_checks.py::test_writes_of_a_start_get_time_for_the_slowest_disk`. `tests/journal/replicas/test_slow_start.py::test_replicas_on_slow_disks_serve_within_30_seconds_of_a_power_cut` shows the open part.

**Cost:** While any replica's fsyncs take over 0.2 s, a start or a comparison notices a lost write later.

**Failed attempts:** The longer timeouts did not restore the time of 0.7.0. [One etcd process for all checks](../replica-restarts.md), and no fsync for its credentials, took a start with fsyncs of 0.7 s from about 90 s to 34, 39 and 41 s.
Of 34 s, etcd's own start took 9, the announcement 2, the election and the check of the revision 10, and the comparison 11. Each is a series of commits, and leaving one out caused [K511](K511.md).
