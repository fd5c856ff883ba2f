# K16: A reference to an unfinished answer was an empty message

**Status:** partly fixed

**Found by:** the project's records

**Symptom:** After a stop button, the model answered with 200 from a history that lacked the text its user had seen.

**Cause:** Only completions stored their text.

**Fix:** The owner answers a reference with the events that it has relayed, and a failed outcome of a stored response keeps them. Two cases stay
empty. The text of an abandoned attempt is discarded by design, and the client has been told to discard it. And a router that has adopted a request
does not know which events its predecessor relayed, until a reader resumes.

**Test:** `tests/e2e/test_conversations.py::test_chat_goes_on_with_the_text_that_was_seen_of_a_stopped_answer`, which expected the empty message
before. `tests/known_issues/test_api.py` has the case after an adoption.

**Cost:** A cancelled response's streamed text stays in the journal for the retention period.

**Failed attempts:** None.
