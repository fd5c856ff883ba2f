# K1284: The pay of a neighbour's homes was lost in an outage

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 1,000 output tokens were billed and none was paid, after a metro's outage and a restart of its neighbour's router.

**Cause:** The pay waited in memory for the routers of the home's metro.

**Fix:** It waits in an outbox in the object store.

**Test:** `tests/ledger/test_service.py::test_pay_for_a_neighbours_home_waits_in_the_store_until_that_answers`
