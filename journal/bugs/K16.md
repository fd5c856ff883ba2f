# K16: A reference to an unfinished answer was an empty message

**Status:** partly fixed

**Found by:** the project's records

**Symptom:** After a stop button, the model answered with 200 from a history that lacked the text its user had seen.

**Cause:** Only completions stored their text.

**Fix:** The owner answers a reference with the events that it has relayed, and a failed outcome of a stored response keeps them. One case stays
empty. The text of an abandoned attempt is discarded by design, and the client has been told to discard it. An adopter
does not know which events its predecessor relayed, so it gives all that the node replays, without billing them.

**Test:** `tests/e2e/test_conversations.py::test_chat_goes_on_with_the_text_that_was_seen_of_a_stopped_answer`, which expected the empty message
before. `tests/simulator/test_references.py` has the adoption, and `tests/known_issues/test_references.py` the move.

**Cost:** A cancelled response's streamed text stays in the journal for the retention period.

**Failed attempts:** None.
