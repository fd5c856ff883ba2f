# K118: On slow disks a dead router was never fenced

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With fsyncs of 0.18 s, its requests were not adopted until the disks recovered.

**Cause:** A watcher forgot what it had seen whenever two heartbeats spanned more than 1.2 s, which two slow commits always did.

**Fix:** Each heartbeat adds at most 0.65 s to the time watched, and only a failed one resets it. So fencing needs 2 s and four heartbeats, in which a
live router on the same journal commits too.

**Test:** `tests/simulator/test_slow_journal.py` sweeps the latency from 2 ms to 5 s, for one router and for all, with and without a router's death.

**Cost:** On a slow journal, fencing takes four heartbeats instead of 2 s.

**Failed attempts:** None.
