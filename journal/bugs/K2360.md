# K2360: A retry got a turn that its client had fetched by ID

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K1740](K1740.md)

**Symptom:** During an outage of the object store, a turn got 503 with its ID, and was fetched. The retry of the next equal turn got it again.

**Cause:** The error disclosed a turn that no call had claimed, and the outage prevented any write that could claim it.

**Fix:** That error comes 10 s after the turn's end, so a retry must now arrive within 8 s instead of 60. Any other error with the ID, and a read of the items, claim the turn.

**Cost:** A retry after a long timeout of its client runs the turn again ([K2364](K2364.md)).

**Failed attempts:** Without the ID in the error, a client could not tell an accepted turn from a refused one. `tests/simulator/test_conversation_turns.py` showed that.

**Test:** `tests/simulator/test_sdk_retries.py::test_retry_does_not_get_a_turn_whose_id_an_error_has_disclosed`, and `test_turn_whose_client_gave_up_is_not_given_to_a_later_call`
