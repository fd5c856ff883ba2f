# K1233: An SDK's automatic retry appended a turn twice

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** One lost reply left user, assistant, user, assistant.

**Cause:** Nothing tied a retry without a key to its first try.

**Fix:** The document keeps the hashes of its last 16 bodies. A marked retry on a new connection, within 30 s of an equal call's end, gets that call's result. [Owed work](../owed-conversation-work.md) has the remaining ambiguity.

**Test:** `CreateTurn` in `tests/sweep/test_operations.py`, and `tests/api/test_conversation_store.py::test_retry_after_a_refusal_is_not_taken_for_an_equal_earlier_call`
