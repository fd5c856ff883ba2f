# K880: A loaded journal has stalled for about 10 s without a fault

**Rank:** 2

**Issue:** A journal can stall for seconds while other work saturates its disks or cores

**Workaround:** Give replicas their own

**Status:** partly fixed

**Found by:** the benchmarks

**Symptom:** `scripts/archive-benchmark --full-filter chat:10 stored:35` stalled for 12 s in one of four runs on seven cores, 25 s after the replicas' start, with "no second journal replica confirms the result".
A run of `scripts/journal-benchmark load` on saturated cores stalled for 10 s while the supervisors scanned their databases.

**Cause:** Each periodic scan saved and synced a copy of the database on the log's disk. With three copies of 250 MB forced to coincide, every replica's fsync waited 0.3 to 0.4 s for them, and 657 turns were refused in 30 s.
One copy of 2 GB stalled commits for 1.5 s. A stall of 10 s was not reproduced; it matches three copies on a disk of 60 MB/s.

**Fix:** The file is [scanned in place](../damaged-replicas.md#the-scan). With three scans of 690 MB at once, alternately, the longest gap between commits was 279, 334 and 452 ms with copies, and 111, 212 and 22 ms without.
Staggering the scans would have left the stall of each single copy.

The replica's unit also has ten times the default `CPUWeight` and `IOWeight`.

**Failed attempts:** With 16 busy loops on a journal's two cores, 11.5% of the commits took over 100 ms, and the slowest 794 ms. With the loops at a tenth of the weight, by `nice`, 0.2% did, and the slowest took 135 ms.
That does not help against another virtual machine, or writes that are already in a disk's queue. A commit needs an fsync on a majority, so no design avoids a stall of those disks.

**Test:** `tests/journal/replicas/test_database_file.py::test_running_member_is_scanned_without_a_copy`, and the expected failure in `tests/journal/replicas/test_slow_disk.py`
