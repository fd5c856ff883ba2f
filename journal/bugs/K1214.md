# K1214: the standby dropped the stream of a rotated key

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The connection was reset without an error event.

**Cause:** The replay was a new call with a revoked key.

**Fix:** Each router gives the standby a secret, with which a replay is a continuation. A stream that cannot be continued ends with an error event.

**Test:** `tests/faults/test_standby.py`, `tests/router/test_resumption.py`
