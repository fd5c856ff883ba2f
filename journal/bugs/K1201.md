# K1201: A late copy of a creation ran a finished request again

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of 0.9.0

**Symptom:** The etcd leader's fsync hung for 135 s while the other replicas served. Afterwards 13 of 400 finished requests ran again and were billed twice, 6 returned other text, and 7 deleted ones were back.

**Cause:** The replica forwarded the copies of creations that it had queued. Only the outcome's key made such a copy fail, and a timer removed that key after 120 s, 30 s or the tenant's retention.

**Fix:** Every put requires an [epoch](../write-epochs.md) of its router, and an outcome leaves the journal only after the epochs that precede it have ended.
The same mechanism covers claims ([K1084](K1084.md)), conversations' copies, receipts and the first heartbeat.

**Test:** `tests/simulator/test_late_writes.py`. `simulate-faults` now applies second copies of writes up to 700 s late.

**Cost:** One more condition in each creation, and one more write for each router every 3 s. An outcome with a retention of under 7 s can stay in the journal for that long.
While a router of 0.9.0 runs, its writes have no epoch, and its expiry waits for none.
