# K1211: one tenant's refusal marked a router unready

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A tenant with a full share of the journal gave 30 of another's 100 calls 429.

**Cause:** The forwarder marked a router unready for the code `journal_unavailable`, which also covers refusals of one tenant.

**Fix:** Each answer reports the router's readiness, and only that marks it.

**Test:** `tests/simulator/test_shared_health.py`
