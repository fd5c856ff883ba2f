# K1399: a router's unit could not write a configured store

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The router failed with `Read-only file system`.

**Cause:** Only the state directory was writable.

**Fix:** The unit may also write the store's directory.

**Test:** `tests/operations/test_fleet_file.py`
