# K1826: Deleted answers still hold a spend limit

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** 13 keyed streams were closed and deleted. With 0.011 of 10 cents billed, every call got 429. This is a regression from release 0.9.0.

**Cause:** A delete did not end the open cost of [K1665](K1665.md).

**Fix:** A delete adds an entry to the bill's queue, which releases the unread part. The bill stays open for a reader that has already begun. The limit is free again with the next settlement.

**Test:** `tests/simulator/test_spend_conservation.py::test_delete_of_unread_answers_frees_the_limit`

**Failed attempts:** Cancelling a request without a client, once unread answers held a tenth of the limit, freed the rest of the limit. It was removed, because a keyed request must run to its end ([K1991](K1991.md)).
