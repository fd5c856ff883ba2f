# K1976: A returning replica's checks delay commits

**Issue:** While a replica returns, the others hash their data up to seven times. Each hash stops keyed requests' commits for 0.2 to 0.8 s, so up to 20 streams are late or get 503

**Workaround:** Run five replicas, so that two can confirm a commit while a third hashes

**Status:** open

**Rank:** 3

**Found by:** `scripts/soak scenarios/soak.toml --scale 0.5`

**Symptom:** Release 0.9.0's journal was unavailable for 4 s while a replica copied the database. In a later run at the same size, with 200 MB in use, a copy and a restart cost 8 and 19 streams, and no router reported an outage.
`scripts/journal-benchmark load --requests-per-s 600 --line-share 0.5 --size-mb 80 --absence-s 5 65` had 1.6 s of commits over 100 ms during a copy, the slowest 327 ms. A defragmentation in that run delayed none beyond 90 ms.

**Cause:** etcd applies no write while it hashes. The source of each of a voter's two copies is compared with a second replica, and the new data with every other. With one of three replicas absent, a confirmed commit needs both others.
The 4 s had further causes, which [compaction.md](../compaction.md#stalls-under-a-large-batch) removes: long batches of a compaction, and periodic comparisons without a spare voter.

**Test:** None. The stall is a time on real processes.

**Failed attempts:** None. The supervisor's scan reads a running replica's file without blocking it, and could compute the digest. That needs a new message between supervisors, and an answer for those of release 0.9.0.
