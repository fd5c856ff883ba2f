# K511: A damaged follower overwrote a starting replica after the leader's death

**Status:** fixed

**Found by:** an independent model-run test. A change to an earlier fix of [K282](K282.md) caused it, and it was never released.

**Symptom:** The leader died as a lagging replica started. A follower with one damaged entry took over and sent its database. Both then stopped, and `force-recovery` had to lose either that entry or 60 to 72 confirmed writes (2 of 2).

**Cause:** Only the leader verified its checksums before the start, although any member can lead when the snapshot is sent.

**Fix:** The receiver scans each snapshot, whoever has sent it.

**Test:** `tests/journal/replicas/test_damaged_entries.py::test_replica_that_was_damaged_while_serving_overwrites_no_starting_one`

**Cost:** That of K282.

**Failed attempts:** None.
