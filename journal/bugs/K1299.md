# K1299: A null expiry of a key was ignored

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A null `expires_in_seconds` gave 200, and changed nothing.

**Cause:** The API treated null like an omitted field.

**Fix:** Null gets 400.

**Test:** Its reproduction with real routers.
