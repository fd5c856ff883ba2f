# K2395: A retry can get a turn whose ID an outage has disclosed

**Status:** partly fixed

**Rank:** 2

**Issue:** If a turn without a key gets 503 with its ID while its conversation is unreachable, and nobody fetches it, the SDK's retry of an equal later call can get it until 8 s after its end

**Workaround:** Send an `Idempotency-Key`, or fetch the response before the next turn

**Found by:** an independent model-run test of the fix of [K2360](K2360.md)

**Cause:** The call that discloses the ID cannot write its claim.

**Fix:** A fetch or a cancel that returns the completed turn claims it too.

**Test:** `tests/simulator/test_sdk_retries.py::test_retry_does_not_get_a_turn_that_was_disclosed_in_an_outage`

**Failed attempts:** Omitting the ID from every such error made accepted turns look refused ([K2360](K2360.md)). A claim in the response's own metro has not been tried.
