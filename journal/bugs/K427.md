# K427: A router's short loss of the journal failed its non-streaming calls

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K411](K411.md) caused it.

**Symptom:** After 6 s without the journal, calls and flex streams that used to get 200 got `journal_unavailable`.

**Cause:** The readers of a superseded attempt were released at the first stalled write.

**Fix:** They are released after 15 s, and only if the adopter would cancel the request without them.

**Test:** `tests/simulator/test_isolated_owner.py::test_blocking_call_survives_a_short_loss_of_the_journal`

**Cost:** A loss of 15 to 30 s now fails such a call, whose client must fetch by ID.

**Failed attempts:** None.
