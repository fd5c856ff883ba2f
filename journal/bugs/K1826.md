# K1826: Deleted answers still hold a spend limit

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** 13 keyed streams were closed and deleted. With 0.011 of 10 cents billed, every call got 429. This is a regression from release 0.9.0.

**Cause:** A delete does not end the open cost of [K1665](K1665.md).

**Fix:** That of [K1014](K1014.md). Deleted answers still count until they would have expired, but within a tenth of the limit, so they block no call.

**Test:** `tests/simulator/test_spend_conservation.py::test_delete_of_unread_answers_frees_the_limit`
