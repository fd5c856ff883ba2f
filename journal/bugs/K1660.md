# K1660: The kill of a router doubled a spend limit

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After one kill, four or five of eight tenants were billed 8 cents under a limit of 4. This was first recorded in [K1090](K1090.md).

**Cause:** Reservations were only in the memory of the holder and the coordinator.

**Fix:** A request's record has its reservation, and a coordinator stores its ledger before a lease grows. See [spend-limits.md](../spend-limits.md).

**Test:** `tests/simulator/test_spend_conservation.py::test_limit_is_exceeded_by_at_most_one_request_for_each_metro`

**Cost:** [K1663](K1663.md)
