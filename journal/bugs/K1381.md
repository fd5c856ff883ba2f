# K1381: a cut-off router accepted a revoked admin key

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 130 s after `applied`, it still listed the tenant's projects and keys.

**Cause:** Only some routes checked that the registry's copy was current.

**Fix:** Authentication itself gives 503 unless the router has read the journal's cache or the log within 2 s.

**Test:** `tests/registry/test_repair.py`
