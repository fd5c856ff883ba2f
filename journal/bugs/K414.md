# K414: A start waited for an election that needed a paused etcd

**Rank:** 3

**Issue:** On busy cores, two rounds of `scripts/journal-faults` took over 40 s to recover, without a lost write. An etcd that is paused before its first election delays another replica's start by 15 s

**Workaround:** Give replicas their own cores

**Status:** partly fixed. The later failure below is unexplained, and has not recurred.

**Found by:** `scripts/journal-faults`, with seed 1 in round 5

**Symptom:** Of five replicas, one had a paused etcd, and three restarted, one of them during a rejoin. The three intact ones had no leader for 20 s. With the slow rejoin of [K28](K28.md), the round exceeded its limit of 40 s.

**Cause:** Since the fix of [K3](K3.md), a start waits up to 15 s if a majority is already running. The paused etcd's supervisor reported it as running.

**Fix:** A supervisor reports no `candidate_index` once its etcd has responded and then been silent for 5 s. That is also how long a start waits for a silent supervisor.

**Test:** `test_start_does_not_await_an_election_that_needs_a_paused_etcd` in `tests/journal/replicas/test_paused_replica.py`, and the expected failure after it. No test can show the later failure while its cause is unknown.

**Cost:** If the paused etcd has the only copy of commits that another disk has lost, it is left out of the election after 5 s instead of 15 s. The journal then stops for a forced recovery, as K3 describes.

**Failed attempts:** The fix cannot cover an etcd that is paused before its first response, because a healthy one is as silent until its first election. A start that awaited neither would let a shorter log win ([K3](K3.md)).

**A later failure:** With the fix, that round took 21.6 s, but round 11 of the same seed exceeded the 40 s, with nothing paused. The restarted member of a bare majority took 9 s to begin verifying its checksums and 11 s to finish, and the second of two empty replicas was still a learner at the limit. The cause of those times is unknown.

With `--disk-faults`, round 7 of seed 881523 failed similarly while other tests shared its five cores. Two members of a bare majority took 16 s to verify their checksums, and the second of two bad disks had not rejoined at the limit. Four replicas voted, and that round's writes were not checked. Alone on those cores, the round took 18 s, and rounds 0 to 10 passed before a time limit ended the run.

With the faster restart of [K1970](K1970.md), neither failure recurred. Seed 1 passed 13 rounds on about one core, with a slowest recovery of 27.7 s, and seed 881523 passed 9 rounds on two, with 16.3 s.
