# K16: A reference to an unfinished answer was an empty message

**Status:** fixed

**Found by:** the project's records

**Symptom:** After a stop button, the model answered with 200 from a history that lacked the text its user had seen.

**Cause:** Only completions stored their text.

**Fix:** The owner answers a reference with the events that it has relayed, and a failed outcome of a stored response keeps them. At a move the owner
commits the abandoned attempt's streamed events, up to 1 MiB in all. An adopter does not know which events its predecessor relayed, so it gives all that the node replays ([K329](K329.md)),
and nothing unless the replay was complete. That is no delivery: the text reaches only a model, as a billed prompt.

If the owner and the attempt are both lost before a move commits, only the client has the text. Keeping it would need a commit before each streamed token.
A client gets an item's ID with its first text, so a missing item was never empty, and a reference to it gets 404 `item_not_found`.

**Test:** `tests/e2e/test_conversations.py::test_chat_goes_on_with_the_text_that_was_seen_of_a_stopped_answer`. `tests/simulator/test_references.py` has the adoption, the move, both at once, and a replay that breaks off.

**Cost:** A stored response's cancelled or abandoned text is kept for the retention period. A move writes up to 1 MiB. After a loss, a chat gets the 404 until it sends or drops the lost item.
