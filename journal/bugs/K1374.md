# K1374: a removed metro's homes kept working unpaid

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** Its home answered a former neighbour's requests, and was in no report.

**Cause:** As in [K1373](K1373.md). The removed metro's routers get no push, so its homes never learned of the change.

**Fix:** That of K1373.

**Test:** `tests/simulator/test_peer_identity.py`
