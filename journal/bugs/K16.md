# K16: A reference to an unfinished answer was an empty message

**Status:** partly fixed

**Found by:** the project's records

**Symptom:** After a stop button, the model answered with 200 from a history that lacked the text its user had seen.

**Cause:** Only completions stored their text.

**Fix:** The owner answers a reference with the events that it has relayed, and a failed outcome of a stored response keeps them. At a move the owner
also keeps the abandoned attempt's streamed events, up to 1 MiB in all, and stores them with the outcome. An adopter does not know which events its
predecessor relayed, so it gives all that the node replays ([K329](K329.md)). That is no delivery: the text reaches only a model, as a billed prompt.

The text is still empty if the attempt is lost and the request also changes owners before its outcome. Only the journal could keep it then. A key of its
own would outlive an outcome that a router of 0.7.0 commits, and the record must stay small.

**Test:** `tests/e2e/test_conversations.py::test_chat_goes_on_with_the_text_that_was_seen_of_a_stopped_answer`, which expected the empty message
before. `tests/simulator/test_references.py` has the adoption and the move, and `tests/known_issues/test_references.py` both together.

**Cost:** A stored response's cancelled or abandoned text stays in the journal for the retention period, and the latter in its owner's memory until the outcome.

**Failed attempts:** None.
