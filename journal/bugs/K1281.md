# K1281: An idle tenant exceeded its spend limit

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** With 2 of 100 cents left, a burst after two idle minutes was admitted for 10.

**Cause:** A holder without a lease had a tenth of the whole limit.

**Fix:** It has a tenth of the remainder, which the registry records. Coordinators never lease that part.

**Test:** `tests/simulator/test_spend_conservation.py::test_limit_is_exceeded_by_at_most_one_request_for_each_metro`
