# K30: Long silences

**Status:** open

**Found by:** the project's records

**Symptom:** A request with tools on a hung engine is silent for 300 s. A non-streaming call that waits for power can be silent for an hour.

**Cause:** A buffered tool call looks like a hang, and an accepted request waits for its total time.

**Fix:** None, except that router and agent now agree on the 300 s ([K113](K113.md)).

**Test:** `tests/known_issues/test_homes.py`, for the first symptom.

**Cost:** None.

**Failed attempts:** None.
