# K2360: A retry got a turn that its client had fetched by ID

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K1740](K1740.md)

**Symptom:** During an outage of the object store, a turn got 503 with its ID, and was fetched. The retry of the next equal turn got it again.

**Cause:** The error disclosed a turn that no call had claimed, and the outage prevented any write that could claim it.

**Fix:** Such an error has no ID. A read of the items claims the turns that it shows.

**Cost:** After that error, a client without a key finds its answer only in the conversation's items.

**Test:** `tests/simulator/test_sdk_retries.py::test_error_does_not_disclose_a_turn_that_a_retry_can_claim`, and `test_turn_whose_client_gave_up_is_not_given_to_a_later_call`
