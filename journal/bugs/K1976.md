# K1976: A returning replica's checks delay commits

**Status:** fixed

**Rank:** 3

**Found by:** `scripts/soak scenarios/soak.toml --scale 0.5`

**Symptom:** Release 0.9.0's journal was unavailable for 4 s while a replica copied the database. In a later run at the same size, with 200 MB in use, a copy and a restart cost 8 and 19 streams, and no router reported an outage.
`scripts/journal-benchmark load --requests-per-s 600 --line-share 0.5 --size-mb 80 --absence-s 5 65` had 1.6 s of commits over 100 ms during a copy, the slowest 327 ms. A defragmentation in that run delayed none beyond 90 ms.

**Cause:** etcd applies no write while it hashes. The source of each of a voter's two copies is compared with a second replica, and the new data with every other. With one of three replicas absent, a confirmed commit needs both others.
The 4 s had further causes, which [compaction.md](../compaction.md#stalls-under-a-large-batch) removes: long batches of a compaction, and periodic comparisons without a spare voter.

**Test:** `tests/journal/replicas/test_restart.py` counts etcd's hashes, and `tests/journal/replicas/test_database_file.py` checks the file's.

**Fix:** The supervisors [hash the files](../replica-restarts.md#the-comparison) instead, which blocks no write. etcd's hash decides only if those differ, or beside a supervisor of release 0.9.0.

**Cost:** A comparison waits for a running compaction. `journal status` and `journal backup` still use etcd's hash, once for each run.
