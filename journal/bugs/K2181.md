# K2181: The slowed election clock deposed a live leader

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test

**Symptom:** With fsyncs of 0.35 s on three replicas and no other fault, the journal had 3 to 5 new terms in 20 s. Before the fix of [K439](K439.md), it had none.

**Cause:** A leader sends no heartbeat during its fsync, so its followers briefly report no leader. Their supervisors added up those intervals, and suspended etcd when the leader needed its response.

**Fix:** Each report of a leader restarts the interval, and suspensions begin only after two fsyncs and the election timeout. The tester's script now counts no new term in two periods of 25 s.
Such disks still refuse most new requests.

**Test:** `tests/journal/test_election_clock.py`
