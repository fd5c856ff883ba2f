# K1202: a reused address answered for another metro

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After a link address had moved to another metro's router, half of the fetches of acknowledged IDs got 404, a fixed tenant ran in the wrong metro, and 8 of 8 keys ran twice in a partition.

**Cause:** `Peers` never compared the callee's certificate with the metro that the caller expected.

**Fix:** Each call names its metro, by default the caller's own. A link to another metro counts as unreachable.

The first version omitted the metro in the calls of the fleet's view, which then showed every other metro as silent.

**Test:** `tests/simulator/test_peer_identity.py`
