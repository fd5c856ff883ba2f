# K34: A deleted turn stays in later snapshots

**Status:** fixed

**Found by:** the project's records.

**Symptom:** After a delete, a conversation can be continued with the deleted turn's text.

**Cause:** A snapshot copies earlier turns, and nothing leads from a turn to its copies.

**Fix:** An outcome stores only its own turn, and a delete removes the conversation's one copy. The conversation then ends, and the error names the deleted response. See [stored-conversations.md](../stored-conversations.md).

**Test:** `tests/simulator/test_conversations.py`, and `tests/e2e/test_conversations.py::test_delete_of_an_early_turn_ends_its_conversation`

**Cost:** A conversation no longer survives the delete or the expiry of an early turn.

**Failed attempts:** A prototype read the response behind each output item in a snapshot, and refused the turn if that was deleted. The expected failure then passed,
but nothing was erased: in a conversation of 80 turns with outcomes in memory, 8 snapshots kept the text, and it reached the model again once the deleted response had expired.
The last turn took 79 reads instead of 7, and 10 cases of `tests/api/test_histories.py` exceeded their bound on reads. The design above was not built.
