# K1073: A large batch makes chat late, and more so on a busy disk

**Issue:** While a large batch ran at the peak load, 1.4% of chat streams were late, and 3% with all replicas on one disk, against 0.15% without it. Commits then stalled for up to 4 s

**Workaround:** Give each replica a fast disk of its own, and submit large batches outside the peak

**Status:** open

**Rank:** 3

**Found by:** `scripts/soak scenarios/soak.toml --scale 0.5`

**Symptom:** [target.md](../target.md#why-it-misses) has the figures. Every 30 s, commits took 0.3 to 1.5 s. While a returning replica copied the database, the journal was unavailable for 4 s.
One keyed stream, which arrived 10 s after a replica's restart, got its slot after 1.15 s and its 200 after 2.2 s. That violates P4, and was not traced.

**Cause:** The batch's 230 lines a second pass through the journal beside 150 streams. Each compaction then rewrites about 135 MB of scattered pages in each replica, and etcd applies no write during those commits of its database.
Three replicas saturated one disk at 38,000 writes a second. The point that remains on a tmpfs was not traced: the suspects are the preemption of lines, and busier routers.

**Test:** None. The simulator has neither disks nor CPU time.

**Failed attempts:** None. The feeder could shrink its window while commits are slow, or while chat is late.
