# K1267: Overlapping leases multiplied a spend limit

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After a pause of 108 s, a burst through three metros was billed 60 cents under a limit of 20.

**Cause:** Once the demand had decayed, each holder got the whole remainder.

**Fix:** A coordinator subtracts every outstanding lease from the remainder. See [spend-limits.md](../spend-limits.md). Limits per minute keep [a smaller overlap](K1662.md).

**Test:** `tests/simulator/test_spend_conservation.py::test_limit_is_exceeded_by_at_most_one_request_for_each_metro`, `tests/router/test_lease_handover.py::test_leases_of_idle_holders_do_not_overlap`
