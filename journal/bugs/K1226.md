# K1226: An interrupted delete of a conversation never finished

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After six timeouts the conversation was 404, and 128 of its 400 responses were readable.

**Cause:** The client's call erased the responses, and recorded no progress.

**Fix:** A marker precedes the delete, a job finishes it, and the document records each 64 responses. See [owed work](../owed-conversation-work.md).

**Test:** `DeleteConversation` in `tests/sweep/test_operations.py`
