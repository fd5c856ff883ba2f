# K1221: A failed delete detached a turn from its conversation

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After a response's delete got 503, the conversation's delete left the response's text for 30 days.

**Cause:** The first step removed the response's ID from the document.

**Fix:** The ID stays in the state ERASING until its metro has erased it, and a job finishes that. See [owed work](../owed-conversation-work.md).

**Test:** `DeleteResponse` in `tests/sweep/test_operations.py`

**Cost:** One more write of the object store for each delete.
