# K1663: A killed router's lease of a spend limit is unusable for 80 s

**Status:** partly fixed

**Rank:** 2

**Issue:** For about 80 s after a router's crash, up to a third of what remains of a spend limit gives retryable 429s

**Found by:** a review of the fixes to spend limits

**Symptom:** After a restart of every router, a tenant gets `rate_limit_exceeded` before it has reached its limit. In the test, 78% of the limit is billed. This is a regression: release 0.9.0 admitted it, and could bill twice the limit ([K1660](K1660.md)).

**Cause:** A coordinator cannot know how much of its lease a failed holder has used, until the metros have counted those periods. All leases together are at most a third of the remainder.

**Fix:** A router that stops in order reports its final use and returns its leases, which delays its stop by at most 0.25 s. After a rolling restart, 99.9% of the limit is billed instead of 87%.

**Why it remains:** A killed router reports nothing. Its requests are in the journal, but only a settlement shows that no more of them will commit.

**Failed attempts:** Release 0.9.0 freed such a lease after a timeout, and billed twice the limit.
Smaller leases only shrink the loss. With a tenth and 3% of the remainder instead of a third, the test billed 85% and 88%. But a burst of 90 cents under a limit of 180 then had 72 and 42 admitted instead of all ([K1664](K1664.md)).

**Test:** `tests/simulator/test_fleet_limits.py::test_spending_survives_a_restart_of_every_router`, which passed on release 0.9.0. `test_routers_that_stop_in_order_return_their_leases` shows the fix. `test_spend_limit_is_not_exceeded_just_after_a_restart_of_every_router` bounds the spending with the same timing.
