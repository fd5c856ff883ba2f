# K1252: Erasure stopped while only the first router lacked the object store

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Deleted text was still stored after 145 s, although other routers archived.

**Cause:** Jobs ran on the first router whatever it could reach, and only three had a fallback.

**Fix:** Each router publishes in its session whether it can read and write the store. The first one yields its role once another has had the store for 10 s while it has not. See [background-jobs.md](../background-jobs.md).

**Test:** `tests/simulator/test_store_access.py`
