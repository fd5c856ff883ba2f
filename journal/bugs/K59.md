# K59: Busy replies miss 150 ms as an overload begins

**Issue:** Busy replies miss their goal of 150 ms as an overload begins

**Status:** partly fixed

**Rank:** 3

**Found by:** the project's records

**Symptom:** Their simulated p99 on 60 homes is 224 ms for one seed of six, in which over 1% of them go to tenants within their share.

**Cause:** A tenant within its share is refused only after [three rounds of a search](../shares-by-cost.md#slow-busy-replies).

**Fix:** None for those rounds. On real processes, six of seven slow replies had another cause: a keyed call's lookup waited behind the router's commits. [It now asks one replica](../overload.md#busy-replies).

**Test:** The expected failure `tests/simulator/test_overload.py::test_tenant_within_its_share_gets_a_busy_reply_within_the_target`

**Failed attempts:** Ending every search after 150 ms while any tenant is refused for its share. On six seeds, the requests within a share that were on time fell from 99.4-100% to 92-97%.
The onset's p99 rose to 553 and 750 ms on two of them.
