# K1010: An outage and a router's exit dropped a completed turn

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A completed turn that nobody read before its expiry had no items. A refused keyed turn outlived the delete of its conversation.

**Cause:** The retries of an append and of a listing were in one router's memory, and only a client's call began them.

**Fix:** The outcome's commit records the append, and a keyed turn is held until it is listed. See [owed work](../owed-conversation-work.md).

**Test:** `tests/simulator/test_conversation_jobs.py::test_unread_turn_is_appended_and_billed_and_outlasts_its_response`, and `CreateKeyedStream` in `tests/sweep/test_operations.py`
