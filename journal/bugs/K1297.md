# K1297: Usage counted refused requests

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 48 requests were accepted, and `num_model_requests` was 72.

**Cause:** A request that was refused after its commit had a usage record.

**Fix:** It has none.

**Test:** `tests/billing/test_usage.py::test_refused_request_has_no_record`
