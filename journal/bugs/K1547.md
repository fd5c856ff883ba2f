# K1547: `registry restore` timed out on a slow store

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** 607 entries took three runs at 40 ms a write.

**Cause:** A call created 256 entries in turn.

**Fix:** It creates them concurrently, and the lowest last.

**Test:** `tests/registry/test_mirror.py`
