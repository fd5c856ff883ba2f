# K472: A queued flex chat was cancelled while its client polled it

**Rank:** 2

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Fetches with a short `wait`, through a router that could not reach the owner, got `request_pending` for 30 s and then `request_cancelled`.

**Cause:** The fix of [K331](K331.md) started no background query for a record without a node.

**Fix:** It starts one while the router has memory to adopt flex work. Without that memory, it reads the request's mode, and takes over only one that its owner would cancel.

**Test:** `test_short_fetches_keep_a_queued_flex_request_whose_owner_they_cannot_reach` and `test_polls_through_a_full_router_keep_a_queued_flex_request` in `tests/simulator/test_isolated_owner.py`

**Cost:** In such a partition, fetched requests of a background batch change routers too. A full router exceeds its memory for flex work by the foreground requests that it takes over.
