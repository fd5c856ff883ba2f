# K1721: A reply that a network had reset was billed

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** A firewall reset a blocking call. The client received nothing, 600 tokens were billed, and its keyed retry got 410.

**Cause:** The first fix of [K680](K680.md) counted every reset as an acknowledgement.

**Fix:** A router forgives three separate resets of each tenant, until an hour passes without one. Calls that are open at the same time count as one. A tenant whose network resets more often at one router still pays for those replies.

**Test:** `tests/api/test_acknowledgements.py::test_only_resets_of_consecutive_calls_are_deliveries`
