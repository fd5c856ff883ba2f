# K880: A loaded journal has stalled for about 10 s without a fault

**Severity:** availability

**Issue:** Under a sustained load, a journal has twice stopped for 10 to 12 s without a fault, and stored turns get bursts of 503 once it exceeds 250 MB

**Workaround:** Give replicas their own cores

**Status:** open

**Found by:** the benchmarks. No test shows it.

**Symptom:** `scripts/archive-benchmark --full-filter chat:10 stored:35` stalled for 12 s in one of four runs on seven cores, 25 s after the replicas' start, with "no second journal replica confirms the result".
A run of `scripts/journal-benchmark load` on saturated cores stalled for 10 s while the supervisors scanned their databases.
Perhaps related: 39 `journal_unavailable` failures in one of three runs of `realistic-sized.toml`, and 69 in `scripts/check-promises` with `s3-disks`, seed 2.

**Cause:** Unknown. The supervisors' scans are not staggered.

**Failed attempts:** None.
