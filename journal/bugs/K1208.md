# K1208: one unreadable claim blocked every new key

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** With the object store down, retries of three archived keys gave half of another tenant's new keyed streams 503.

**Cause:** A voter answered for one unreadable claim as if its journal were down, and the caller recorded the metro as failed.

**Fix:** Such a vote fails with `archive_unavailable`, which changes no record of the metro or its router.

**Test:** `tests/simulator/test_shared_health.py`
