# K34: A deleted turn stays in later snapshots

**Severity:** wrong

**Issue:** Deleting one turn leaves its text in later turns' copies

**Workaround:** Delete every response of the conversation

**Status:** open.

**Found by:** the project's records.

**Symptom:** After a delete, a conversation can be continued with the deleted turn's text.

**Cause:** A snapshot copies earlier turns, and nothing leads from a turn to its copies.

**Fix:** None. The design that was considered: a key for each copy, a marker for each delete on which a snapshot's commit is conditional,
and a delete that follows those keys recursively. It adds a key for each turn and a second form of the outcome's commit.
The delete would also have to cross metros, and to remove single items, since the documentation of 0.7.0 lets a conversation continue
after an early turn's delete. Existing snapshots do not say which turn an input item came from.

Any fix also changes what 0.7.0 documents: that later turns store a copy, and that a delete affects at most the next eight. A program may therefore
delete old turns to lower its share. Refusing its next turn would end its conversation, and removing the items would silently change its answers.

**Test:** `tests/known_issues/test_storage.py`, expected to fail.

**Cost:** None.

**Failed attempts:** A prototype read the response behind each output item in a snapshot, and refused the turn if that was deleted. The expected failure then passed,
but nothing was erased: in a conversation of 80 turns with outcomes in memory, 8 snapshots kept the text, and it reached the model again once the deleted response had expired.
The last turn took 79 reads instead of 7, and 10 cases of `tests/api/test_histories.py` exceeded their bound on reads. The design above was not built.
