# K1994: Several routers stop more requests than a spend limit needs

**Issue:** If long non-streaming answers on several routers together pass a spend limit, more of them are stopped than needed, and the bill stays below the limit

**Workaround:** Set `max_tokens` to 4,096 or less

**Status:** open

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** Three calls of 12 cents ran on three routers, under a limit of 20. Two got 409, and 12 cents were billed. On one router, one was stopped. This is a regression: release 0.9.0 stopped none, and billed all.

**Cause:** Each router subtracts the whole overdraft from its own requests.

**Test:** `tests/simulator/test_spend_conservation.py::test_routers_together_stop_no_more_requests_than_the_limit_needs`

**Failed attempts:** None. The coordinator could name the reservations to stop.
