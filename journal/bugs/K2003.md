# K2003: A returning replica votes only after 15 s or more

**Issue:** A replica with a busy metro's journal votes 15 to 18 s after its restart, and over 30 s on busy cores. The loss of another replica in that time stops the journal

**Workaround:** Run five replicas

**Status:** open

**Rank:** 3

**Found by:** `scenarios/peak/site-loss.toml` at full size, in which a second site is lost 18 s after the first has returned

**Symptom:** In two valid runs, the second loss cost 8.4 and 13.9 s of traffic instead of 0.2 s. No request was lost.

**Cause:** The replica checks its log, scans its database, and starts etcd twice. With 500 MB on disk, that took 18.4 s with release 0.9.0 and 15.5 s since, when nothing was pinned.
A new division of the benchmark's cores gave etcd, the load and the links 8 cores together, and it then took 33 s. Each figure is one run.

**Test:** None. It is a time on real processes.

**Failed attempts:** None. `bench` no longer pins that scenario, as in release 0.9.0, which only restores the margin of 2 s.
