# K331: A request was cancelled while its client polled it

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With two routers cut off from each other, polls through one got `in_progress` for 30 s, and then `cancelled`.

**Cause:** The fix of [K129](K129.md) answered a poll after 80 ms. No single call lasted until the takeover, and the owner never saw a client.

**Fix:** A poll or a fetch that ends without its owner's reply leaves a background query, which reaches the owner or takes the request over.
There is one for each request, and only for a first attempt that runs, or whose poll shows that it is not a background request.

**Test:** `tests/simulator/test_poll_limits.py::test_polls_keep_a_request_whose_owner_only_their_router_cannot_reach`

**Cost:** Up to 256 such queries read the journal while owners are silent. Queued flex chats followed in [K472](K472.md).

**Failed attempts:** None.
