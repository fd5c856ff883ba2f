# K1826: Deleted answers still hold a spend limit

**Status:** open

**Rank:** 2

**Issue:** The delete of an unread answer with an `Idempotency-Key` does not free its share of a spend limit

**Workaround:** Cancel a request whose stream you close, or raise the limit

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** 13 keyed streams were closed and deleted. With 0.011 of 10 cents billed, every call got 429. This is a regression from release 0.9.0.

**Cause:** A delete does not end the open cost of [K1665](K1665.md).

**Test:** `tests/simulator/test_spend_conservation.py::test_delete_of_unread_answers_frees_the_limit`

**Failed attempts:** Cancelling a request without a client, once unread answers held a tenth of the limit, freed the rest of the limit. It was removed, because a keyed request must run to its end ([K1991](K1991.md)).
