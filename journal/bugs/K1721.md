# K1721: A reply that a network had reset was billed

**Status:** partly fixed

**Rank:** 2

**Issue:** If a tenant's network resets over three calls in a row at one router, the tenant pays for the later lost replies, and their `store: false` text is erased

**Workaround:** Leave `store` on and retry with an `Idempotency-Key`

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** A firewall reset a blocking call. The client received nothing, 600 tokens were billed, and its keyed retry got 410.

**Cause:** The first fix of [K680](K680.md) counted every reset as an acknowledgement.

**Fix:** A router forgives three separate resets of each tenant, until the tenant acknowledges a reply. Calls that are open at the same time count as one.
The second version forgot resets only after an hour without one, so a busy tenant would have paid for nearly every lost reply.

**Why it remains:** A router cannot tell such a network from a client that reads each reply and then resets ([K680](K680.md)). This is a regression: release 0.9.0 billed neither.

**Test:** `tests/api/test_acknowledgements.py::test_only_resets_of_consecutive_calls_are_deliveries`, and `test_replies_that_a_network_resets_every_ten_minutes_are_no_deliveries` for the open part
