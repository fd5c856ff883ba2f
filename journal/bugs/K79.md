# K79: The limit for busy replies rose from 150 to 300 ms

**Issue:** Busy replies miss their goal of 150 ms as an overload begins

**Status:** open. The speed goal is still missed.

**Rank:** 3

**Found by:** the project's records

**Symptom:** The p99 was 265 ms as an overload began.

**Cause:** K59: a tenant within its share is refused only after three rounds of a search.

**Fix:** None was needed in the test: 150 ms was already a strict expected failure, beside the enforced 300 ms.

**Test:** `tests/simulator/test_overload.py::test_tenant_within_its_share_gets_a_busy_reply_within_the_target` is the expected failure for one reply, and `tests/simulator/test_speed_goals.py::test_busy_replies_meet_their_target_as_an_overload_begins` that for the p99.

**Cost:** None.

**Failed attempts:** See [K59](K59.md).
