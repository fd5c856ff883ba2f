# K1239: The Agents SDK's session leaves its history in each response

**Status:** open

**Rank:** 3

**Issue:** After `clear_session`, the responses of an `OpenAIConversationsSession` still list its messages

**Workaround:** Give the agent `store=False`, or use `conversation_id`

**Found by:** an independent model-run test of release 0.9.0

**Cause:** The session sends the items as plain input. A run's first message has no ID yet, so nothing in the request names the conversation.

**Test:** `tests/simulator/test_chain_copies.py::test_delete_of_a_conversation_erases_the_responses_that_were_sent_its_items`

**Failed attempts:** No fix can exist. The first run's request is equal, byte for byte, to one of an agent without a session, whose response no conversation's delete may erase.
