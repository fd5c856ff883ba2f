# K472: A queued flex chat was cancelled while its client polled it

**Rank:** 2

**Issue:** A polled flex request is cancelled if the polled router cannot reach its owner and has no memory left

**Workaround:** Send an `Idempotency-Key`

**Status:** partly fixed. A router without memory for flex work cannot keep the request. That is an expected failure in `tests/simulator/test_isolated_owner.py::test_polls_through_a_full_router_keep_a_queued_flex_request`.

**Found by:** an independent model-run test

**Symptom:** Fetches with a short `wait`, through a router that could not reach the owner, got `request_pending` for 30 s and then `request_cancelled`.

**Cause:** The fix of [K331](K331.md) started no background query for a record without a node.

**Fix:** It starts one while the router has memory to adopt flex work.

**Test:** `tests/simulator/test_isolated_owner.py::test_short_fetches_keep_a_queued_flex_request_whose_owner_they_cannot_reach`

**Cost:** In such a partition, fetched requests of a background batch change routers too. A router without that memory still cannot keep the request.

**Failed attempts:** None.
