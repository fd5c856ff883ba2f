# K554: An empty replica does not rejoin voters with slow disks

**Status:** fixed

**Found by:** an independent model-run test. [K533](K533.md) had predicted it from the code.

**Symptom:** One of three replicas returned with an empty disk, under light load and with `election_timeout_ms = 3000`. The time until it voted:

| Each replica's fsync | 0.7.0 | 0.8.0 |
|---|---|---|
| No delay | Not run | 1 s |
| 0.35 s | 21 s | 37 s |
| 0.5 s | 48 and 120 s | Not within 130 s, twice, and once before the fix of K533 |
| 0.7 s | Not within 130 s | Not within 130 s |

Each blocked replica voted within 2 s of the disks' recovery, and no write was lost. From 0.5 s on, neither release acknowledged more than 15 writes meanwhile.

**Cause:** `Group.find_leader`, the comparison in `Supervisor._rejoin` and the changes in `membership.py` need consecutive writes. Each had a fixed timeout of 2 s, but waits for several fsyncs, and one timeout repeated the rejoin.

**Fix:** Every write of a supervisor gets ten times the slowest replica's fsync, from 2 to 30 s. With that alone the rejoin still failed, because a leader silently drops a change of membership
until it has finished with the previous one. A commit now separates the changes. The status call after them kept a timeout of 1 s, which repeated the whole rejoin in half of the runs; it now has the same timeout. The source is compared only when it sends a snapshot.

**Test:** `tests/journal/replicas/test_slow_start.py::test_empty_replica_begins_to_rejoin_voters_with_slow_disks`

**Cost:** While a disk is slow, a supervisor takes as long to conclude that there is no leader. The new member's first start of etcd can also fail, while another voter has not yet applied the last change.

**Failed attempts:** None.
