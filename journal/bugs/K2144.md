# K2144: Many tenants with spend limits load a metro's first router

**Status:** partly fixed

**Rank:** 3

**Issue:** If thousands of different tenants with spend limits each send an occasional request, a metro's first router needs about a third more CPU time than the others, and saturates first

**Workaround:** Give that router's core no other work

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** At 150 chats/s from 20,000 such tenants, the first of two routers used 75% of its core and the other 45%. Release 0.9.0 used 53% and 43%. On three shared cores, 1.4 to 1.8% were refused, against 0.3%.

**Cause:** After one request, a tenant's lease was renewed for two minutes, and its ledger was polled and written for longer. The first router coordinates them all.

**Fix:** Below half of the limit, a lease is released after 5 idle seconds unless its answers are long ([K2380](K2380.md)), and its ledger is polled once. A first renewal waits for the next tick, which shares one write. A single request causes at most 15 renewals and polls instead of 72. On a busier machine, the routers then used 58% and 47%, and 2.1% were refused.

**Why it remains:** A ledger must be in the journal before its lease is used, and one router of a metro has the meter that settles it.

**Failed attempts:** The fix above was meant to end the refusals, and did not.

**Test:** `tests/simulator/test_fleet_limits.py::test_single_request_far_below_a_spend_limit_costs_few_renewals_and_polls`, and `test_spend_limits_are_coordinated_by_several_routers` for the open part
