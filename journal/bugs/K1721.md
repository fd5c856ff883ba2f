# K1721: A reply that a network had reset was billed

**Status:** partly fixed

**Rank:** 2

**Issue:** If a tenant's network has reset a reply in the last day, and fails again within 0.1 s and a round trip before another, that reply is billed and its `store: false` text is erased

**Workaround:** Leave `store` on and retry with an `Idempotency-Key`

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** A firewall reset a blocking call. The client received nothing, 600 tokens were billed, and its keyed retry got 410.

**Cause:** The first fix of [K680](K680.md) counted every reset as an acknowledgement.

**Fix:** A reset counts only if the client's TCP was heard just before the reply. A network that has failed earlier resets the router's check instead, before any text is sent.

**Why it remains:** In that last moment, a router receives the same packets from a failed network as from a client that reads the reply and resets. It must bill both or neither, and neither is [K680](K680.md). Release 0.9.0 billed neither.

**Failed attempts:** Forgiving three resets in a row billed the later replies of a network that resets every call.

**Test:** `tests/api/test_acknowledgements.py::test_reply_that_a_network_resets_is_no_delivery`, and `test_reply_just_after_a_failure_of_the_network_is_no_delivery` for the open part
