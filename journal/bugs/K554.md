# K554: An empty replica does not rejoin voters with slow disks

**Severity:** availability

**Issue:** While the other replicas' fsyncs take 0.5 s or more, a replica with an empty disk can fail to rejoin, so that the journal tolerates one failure fewer. 0.7.0 still rejoined at 0.5 s

**Workaround:** Use faster disks

**Status:** open

**Found by:** an independent model-run test. [K533](K533.md) had predicted it from the code.

**Symptom:** One of three replicas returned with an empty disk, under light load and with `election_timeout_ms = 3000`. The time until it voted:

| Each replica's fsync | 0.7.0 | This release |
|---|---|---|
| No delay | Not run | 1 s |
| 0.35 s | 21 s | 37 s |
| 0.5 s | 48 and 120 s | Not within 130 s, twice, and once before the fix of K533 |
| 0.7 s | Not within 130 s | Not within 130 s |

Each blocked replica voted within 2 s of the disks' recovery, and no write was lost. From 0.5 s on, neither release acknowledged more than 15 writes meanwhile.

**Cause:** `Group.find_leader`, the comparison in `Supervisor._rejoin` and the changes in `membership.py` need consecutive writes. Each has a fixed timeout of 2 s, but waits for several fsyncs, and one timeout repeats the rejoin.

**Fix:** None. It was found too late for a fix to be tested before the release. Those writes could use `Replica.compute_write_timeout_s`.

**Test:** `tests/known_issues/test_replicas.py::test_empty_replica_begins_to_rejoin_voters_with_slow_disks`

**Cost:** None.

**Failed attempts:** None.
