# K1217: quick restarts cut forwarded streams

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** Restarts of a metro's two routers in quick turn ended all 12 streams of an entry.

**Cause:** Each call under 5 s used up one of three tries, even if it had relayed tokens.

**Fix:** A call that relays, or that lasts 5 s, restores the tries and the candidates.

**Test:** `tests/simulator/test_peer_identity.py`
