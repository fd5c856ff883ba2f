# K1204: keys ran again after a failover to a metro of weight 0

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After `forwarding set boulder=1 --lost denver`, 20 of 20 repeats ran and were billed again.

**Cause:** With fewer than three metros, one without a weight got no copy of any claim.

**Fix:** It gets each claim as a copy, which no acknowledgement waits for. [K1600](K1600.md) is what remains.

**Test:** `tests/simulator/test_key_voters.py`

**Cost:** The journal of a lone entry or standby gets one write for each keyed request.
