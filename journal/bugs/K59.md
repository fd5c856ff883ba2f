# K59: Busy replies miss 150 ms as an overload begins

**Issue:** Busy replies miss their goal of 150 ms as an overload begins

**Status:** open

**Rank:** 3

**Found by:** the project's records

**Symptom:** Their simulated p99 is 265 ms for one seed of eight, in which over 1% of them go to tenants within their share.

**Cause:** A tenant within its share is refused only after [three rounds of a search](../shares-by-cost.md#slow-busy-replies).

**Fix:** None.

**Test:** The expected failure `tests/simulator/test_overload.py::test_tenant_within_its_share_gets_a_busy_reply_within_the_target`

**Failed attempts:** No speed work was tried.
