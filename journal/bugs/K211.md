# K211: The entry's retention broke the owner's conversations

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With a shorter `retention_s` at the owner, turn 5 got `previous_response_not_found` for a response that was 6 s old.

**Cause:** The entering router decided by its own retention when a turn must copy the conversation.

**Fix:** Each turn's outcome states its own retention, and the entry's setting is not used. No turn copies its conversation to outlast its parent any longer ([K34](K34.md)).

**Test:** `tests/simulator/test_conversations.py::test_retention_of_the_entry_does_not_affect_a_conversation`

**Cost:** None.

**Failed attempts:** None.
