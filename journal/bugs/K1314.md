# K1314: A late tombstone left a file's data

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The file gave 404, and its bytes stayed.

**Cause:** The only check found a live file, and was deleted.

**Fix:** The delete's first check now finishes the delete.

**Test:** `DeleteFile` in `tests/sweep/test_operations.py`
