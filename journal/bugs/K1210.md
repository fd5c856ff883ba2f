# K1210: one tenant's refusals stopped all failover

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** One tenant's impossible deadlines gave 29 of another's 60 chats 429 beside an idle metro.

**Cause:** Every `fleet_busy` counted towards the model's busy flag, which forbids a second hop.

**Fix:** While the model has free slots, one tenant adds at most a quarter of the threshold.

**Test:** `tests/simulator/test_shared_health.py`
