# K1236: A keyed repeat during a response's delete kept its items

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The delete ended with 503 and then 410, and the items stayed for good.

**Cause:** The repeat listed the turn again, and a deleted response no longer named its conversation.

**Fix:** No event leads from ERASING or ERASED back to PENDING.

**Test:** `DeleteResponse` in `tests/sweep/test_operations.py`
