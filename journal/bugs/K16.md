# K16: A reference to an unfinished answer was an empty message

**Severity:** wrong

**Issue:** A reference to an unfinished answer can lack text beyond 32 KiB, if the home fails while it replays that to another router

**Workaround:** Send the text that was seen

**Status:** partly fixed

**Found by:** the project's records

**Symptom:** After a stop button, the model answered with 200 from a history that lacked the text its user had seen.

**Cause:** Only completions stored their text.

**Fix:** The owner answers a reference with the events that it has relayed, and a failed outcome of a stored response keeps them. At a move the owner
commits the abandoned attempt's streamed events, up to 1 MiB in all, under a key that an adopter reads and the outcome replaces.
A router of 0.7.0 does not delete that key, so an entry of the text expiry, which both releases process, deletes it at the request's timeout. An adopter does not know which events its
predecessor relayed, so it gives all that the node replays ([K329](K329.md)). That is no delivery: the text reaches only a model, as a billed prompt.

If the owner and the attempt are both lost before a move commits, only the client has the text. Keeping it would need a commit before each streamed token.
A client gets an item's ID with its first text, so a missing item was never empty, and a reference to it gets 404 `item_not_found`.

**Open:** By reasoning: if the home is lost between two 32 KiB messages of its replay to an adopter, the reference gives only the replayed part.

**Test:** `tests/e2e/test_conversations.py::test_chat_goes_on_with_the_text_that_was_seen_of_a_stopped_answer`, which expected the empty message
before. `tests/simulator/test_references.py` has the adoption, the move, one after the other and both at once.

**Cost:** A stored response's cancelled or abandoned text stays in the journal for the retention period, and the latter in its owner's memory until the outcome.
A move writes up to 1 MiB. If a router of 0.7.0 commits the outcome, a delete leaves that copy in the journal, unreadable, for up to an hour.
Where 0.7.0 documents an empty message, a chat now gets the 404 until it sends or drops the lost item. That includes the later turns of one that referred to it.

**Failed attempts:** By reasoning only: an error for 0.7.0 and format 1 too would end every chat after a stop button, without any fault, because they keep no streamed text.
