# K2202: An early grant outlasts the 503 of its call

**Status:** open

**Rank:** 3

**Issue:** After a keyed call's 503 for a slow journal, its generation can go on unseen for 1.4 s

**Found by:** a model-run review of the tests

**Cause:** The request runs for its repeat until 2 s after its arrival, in case its commit still succeeds.

**Test:** `tests/simulator/test_first_grant.py::test_early_grant_stops_with_its_refusal`

**Failed attempts:** Stopping the grant with the refusal. With commits of 0.95 s or 1.5 s, the repeat then generates again instead of attaching, which fails two cases of `test_keyed_request_does_not_wait_for_a_commit_past_its_deadline`. At the refusal, the router cannot tell a slow commit from one that will fail.
