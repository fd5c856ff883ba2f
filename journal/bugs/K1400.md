# K1400: a call's late body outlived its key's revocation

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A revoked key started a generation 20 s after `applied`.

**Cause:** Some handlers used the tenant that the gate had found from the headers.

**Fix:** Every call is authenticated again when its handler starts, and an upload before its commit.

**Test:** `tests/operations/test_tenants.py`

**Cost:** One more SHA-256 and lookup for each call.
