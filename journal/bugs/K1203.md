# K1203: a suspended router refused forwarded requests for hours

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After a machine's suspension of 10 s, 20 of 20 forwarded requests got 503.

**Cause:** The estimate of the remote clock's offset could fall by only 0.1% of the elapsed time, so arrivals were dated in the owner's future.

**Fix:** A report cannot precede its call, which bounds the offset from above. An estimate beyond that bound is discarded. The owner also limits the arrival time to its present.

**Test:** `tests/simulator/test_peer_identity.py`
