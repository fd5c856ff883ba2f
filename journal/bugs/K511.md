# K511: A damaged follower overwrote a starting replica after the leader's death

**Status:** fixed

**Found by:** an independent model-run test. A change to part 6 of the fix of [K282](K282.md) caused it, and it was never released.

**Symptom:** The leader died as a lagging replica started. A follower with one damaged entry took over and sent its database. Both then stopped, and `force-recovery` had to lose either that entry or 60 to 72 confirmed writes (2 of 2).

**Cause:** Only the leader verified its checksums before the start, although any member can lead when the snapshot is sent.

**Fix:** That change is undone. Each running replica that cannot rule out a snapshot scans.

**Test:** `tests/journal/replicas/test_damaged_entries.py::test_damaged_follower_stops_before_a_lagging_replica_starts`

**Cost:** A replica that may need a snapshot waits for the slowest scan.

**Failed attempts:** None.
