# K1970: A killed replica needs 15 s or more to vote again at the peak load

**Status:** fixed

**Rank:** 2

**Found by:** `scenarios/peak/site-loss.toml` at full size, whose second fault begins 18 s after the first site's restart. It lost 8.4 and 13.9 s of traffic in two valid runs.

In a soak at full size, the replica had to copy the database and took 43 to 79 s, so a partition during a rolling restart failed thousands of calls.

**Cause:** The replica starts etcd three times, and each start reads the whole database. Release 0.9.0 took 2.5 s to check its log, 1.5 s for the scan, 8.1 s to start and catch up, 1.2 s to compare its data and 5.1 s to start again.
With the replicas on eight saturated cores, beside the link emulator and the load, those steps took 8.4, 4.6, 11.7, 1.4 and 7.0 s. Until the last one ends, it confirms no commit.
Without the benchmark's pinning, this release took 15.5 s. That run of the first two faults was 98.56% clean without a failure, and 0.9.0's was 96.15% clean with 36. Both figures are from the progress lines of one run, and include the warm-up.
The first fault alone cost this release about 1 s of traffic, against 0.5 s. That was not traced: it may be the election's luck, or the near site's larger share of long prompts.

**Test:** `tests/journal/replicas/test_restart.py`

**Fix:** [One etcd process passes all checks](../replica-restarts.md), the scan runs while it loads, and a replica that is behind the leader's log copies the database once instead of twice.

**Cost:** Without TLS, as under `hearthline up`, etcd still starts twice. A start beside an absent replica and without a leader changes the peer epoch, which takes one more start.
