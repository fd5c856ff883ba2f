# K1231: A damaged conversation could not be deleted

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** All 10 deletes got 503, and the object never expires.

**Cause:** The delete decoded the object first.

**Fix:** A delete replaces a damaged object with a tombstone. Its responses are then unknown, and expire as usual. The reproduction expects no object at all, which [K1234](K1234.md) rules out, so the sweep searches for the text instead.

**Test:** `tests/simulator/test_conversation_jobs.py::test_damaged_conversation_is_deleted_and_leaves_only_a_tombstone`, and `DAMAGED_OBJECT` in `tests/sweep/test_operations.py`
