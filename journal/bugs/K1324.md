# K1324: A late record listed an empty file

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** Every download broke after its 200.

**Cause:** Nothing hid a record that followed its parts' erasure.

**Fix:** An erasure first writes a tombstone for the data.

**Test:** `UploadFile` in `tests/sweep/test_operations.py`
