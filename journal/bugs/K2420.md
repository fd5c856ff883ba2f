# K2420: A metro's renaming released withheld answers beyond a spend limit

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** Five withheld answers were fetched after a renaming, and 180 cents were billed under a limit of 20.

**Cause:** A fetch asked the metro in the request's ID for the bill, and took its unknown name for an outage.

**Fix:** No answer is withheld any more. Those requests fail before their commit ([K1269](K1269.md)).

**Test:** `tests/simulator/test_spend_conservation.py::test_answers_that_end_after_the_limit_is_reached_fail`
