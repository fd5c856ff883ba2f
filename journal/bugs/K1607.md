# K1607: a keyed call that loses its key can compute for a while

**Status:** partly fixed

**Rank:** 3

**Issue:** Of concurrent calls with one `Idempotency-Key`, one that loses the key can compute for 3 s, for about 4 s if its router fails, and for 10 s if its home is cut off

**Found by:** an independent model-run test of release 0.9.0

**Cause:** A keyed call is granted before its vote has ended, to keep the vote out of its time to first token. Only a router withdraws that grant. If its owner dies or stalls before the commit, the entry sends the same call to another router, which generates again once it has won the key. Release 0.9.0 did that too.

**Test:** `tests/simulator/test_overlap.py::test_uncommitted_grant_stops_soon_after_its_router_has_failed`, and the expected failure `tests/simulator/test_key_voters.py::test_concurrent_calls_with_one_key_get_one_grant`

**Failed attempts:** The prototypes of [K46](K46.md), which also covered keyed calls. With the grant after the vote, the expected failure passes, but the clean share falls from 99.07% to 97.57%. [Earlier designs](../idempotency-votes.md#the-claim-and-the-prefill) without the early grant failed likewise.
A home's own timeout cuts acknowledged streams in a short outage of the link, unless the home withholds their first token. That adds a message to each request, and a round trip whenever the vote outlasts the prefill, and the loser still computes.

**Fix:** After its router's failure, the home reports the attempt. A router cancels it if it has no record, and an adopter repeats the election ([K2190](K2190.md)). Before, it ran for 10 s, or to its end.
