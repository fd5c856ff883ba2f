# K680: A client that reset its connection after a reply did not pay for it

**Status:** partly fixed

**Rank:** 1

**Issue:** A client that resets its connection right after a short reply does not pay for it, if it lets every fourth reply end normally

**Workaround:** Set `--tokens-per-minute`

**Found by:** reasoning, in the design of [acknowledged delivery](../acknowledged-delivery.md), and an independent model-run test of release 0.9.0

**Symptom:** 100 replies with 2,000 output tokens were received, and none was billed.

**Cause:** Linux ignores the acknowledgement number of a reset, so the router could not tell this from a reply that never arrived.

**Fix:** A failed network resets the calls that are open at one time, while such a client resets call after call. So a router forgives three separate resets of each tenant, until the tenant acknowledges a reply, and bills the rest. TCP keepalives find a lost NAT mapping before a slow reply is sent.

With that, 1,940 of 2,000 tokens were billed in the same test.

**Test:** `tests/api/test_acknowledgements.py::test_reply_that_is_read_and_reset_before_its_acknowledgement_is_a_delivery`

**Why it remains:** Such a client looks like one whose network loses replies, and a reply that was not delivered must not be billed. `test_client_that_resets_every_second_reply_pays_for_some_of_those` shows it.

**Failed attempts:** Counting every reset billed replies that never arrived ([K1721](K1721.md)).
