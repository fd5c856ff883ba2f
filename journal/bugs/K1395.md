# K1395: expired certificates blocked the restart that renews them

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** `push --restart` restarted no replica.

**Cause:** It needs `journal status`, and supervisors kept the expired certificate.

**Fix:** A supervisor loads the renewed credential once its own has expired.

**Test:** `tests/journal/test_credentials.py`
