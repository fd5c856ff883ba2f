# K330: A request with many references to another metro got 503 in every try

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** On an idle fleet with 30 ms between metros, a request with 25 or more `item_reference`s to unrelated responses failed in 12 of 12 tries.

**Cause:** Unrelated responses were read one after another, and those round trips used up the second within which the owner must answer.

**Fix:** The latest response is read first, then its conversation's copy, and then all others together.

**Test:** `tests/api/test_histories.py::test_unrelated_conversations_are_accepted_and_read_in_few_round_trips`

**Cost:** None.

**Failed attempts:** None. Starting the deadline after the reads was rejected, because it would weaken P4. The reads still count: 64 unrelated conversations of nine turns need 13 round trips.
