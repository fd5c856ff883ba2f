# K1233: An SDK's automatic retry appended a turn twice

**Status:** fixed, except on a pooled connection after the call has finished ([K1741](K1741.md))

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** One lost reply left user, assistant, user, assistant.

**Cause:** Nothing tied a retry without a key to its first try.

**Fix:** The document keeps the hash of its last call's body. A marked retry with that body gets the call's result until its turn is appended, or within 4 s on a new connection. [Owed work](../owed-conversation-work.md) has the remaining ambiguity.

**Test:** `CreateTurn` in `tests/sweep/test_operations.py`, and `tests/api/test_conversation_store.py::test_retry_after_a_refusal_is_not_taken_for_an_equal_earlier_call`
