# K1602: `key create` printed a key for an unknown tenant

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The key was printed before the error.

**Cause:** A key is printed before its entry, which may apply although the command fails.

**Fix:** The command first reads the tenant.

**Test:** `tests/operations/test_tenants.py`
