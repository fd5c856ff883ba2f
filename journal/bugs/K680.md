# K680: A client that reset its connection after a reply did not pay for it

**Status:** partly fixed

**Rank:** 2

**Issue:** A client that resets its connections after short replies does not pay for the calls that are open at its first reset in a day, at each router. Nor does one whose TCP is modified to acknowledge nothing

**Workaround:** Put the generated HAProxy before the routers, and set `--tokens-per-minute`

**Found by:** reasoning, in the design of [acknowledged delivery](../acknowledged-delivery.md), and an independent model-run test of release 0.9.0

**Symptom:** 100 replies with 2,000 output tokens were received, and none was billed.

**Cause:** Linux ignores the acknowledgement number of a reset, so the router could not tell this from a reply that never arrived.

**Fix:** After a tenant's first such reset, a router checks that the connection works just before each reply. A reset right after that is the client's, and is billed, however many other replies end normally.

**Cost:** For a day, that tenant's blocking replies from that router take a round trip and a delayed acknowledgement longer.

**Test:** `tests/api/test_acknowledgements.py::test_reply_that_is_read_and_reset_before_its_acknowledgement_is_a_delivery`, `tests/api/test_acknowledgements.py::test_acknowledged_replies_do_not_end_the_checks_of_a_tenant`, and `test_first_reset_of_a_tenant_is_its_clients` for the open part

**Why it remains:** A client that reads a reply and sends nothing is, to a router, a network that has dropped the reply. No rule can bill one and not the other. The first reset could be billed only by delaying every tenant's replies.

**Failed attempts:** Counting every reset billed replies that never arrived ([K1721](K1721.md)). Counting the fourth reset in a row let a client reset three replies in four.
