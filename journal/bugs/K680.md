# K680: A client that reset its connection after a reply did not pay for it

**Status:** fixed

**Rank:** 1

**Found by:** reasoning, in the design of [acknowledged delivery](../acknowledged-delivery.md), and an independent model-run test of release 0.9.0

**Symptom:** 100 replies with 2,000 output tokens were received, and none was billed.

**Cause:** Linux ignores the acknowledgement number of a reset, so the router could not tell this from a reply that never arrived.

**Fix:** A failed network resets the calls that are open at one time, while such a client resets call after call. So a router forgives three separate resets of each tenant, until an hour passes without one, and bills the rest. TCP keepalives find a lost NAT mapping before a slow reply is sent.

**Test:** `tests/api/test_acknowledgements.py::test_reply_that_is_read_and_reset_before_its_acknowledgement_is_a_delivery`

**Cost:** A tenant can still get the replies of three bursts free at each router, once an hour.

**Failed attempts:** Counting every reset billed replies that never arrived ([K1721](K1721.md)).
