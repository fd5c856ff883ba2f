# K248: Each router admitted a whole burst of a rate limit

**Issue:** While a metro's deciding router is slow, a tenant can get several bursts of its rate limit

**Workaround:** Leave a margin

**Status:** partly fixed. While neither the granting router nor its standby answers, each router still has the whole burst.
That is an expected failure in `tests/simulator/test_rate_limits.py::test_burst_of_a_rate_limit_holds_just_after_any_two_routers_are_paused`.

**Rank:** 3

**Found by:** an independent model-run test

**Symptom:** With a limit of 5 requests/s, six routers accepted 32 to 36 concurrent requests instead of 6, and then refused the tenant for 6 s.

**Cause:** Each router had the whole bucket, and learned of the others' requests a tick later.

**Fix:** A request that passes that bucket also needs a grant from one router, chosen by rendezvous hashing of the tenant. If it does not answer, the next in that order grants.
With one of four routers paused, 6 of 18 concurrent requests were accepted, and all 18 without that standby. See `router/limits/tenant_limits.py`.

**Test:** `tests/simulator/test_rate_limits.py`

**Cost:** One round trip within the metro for each request of a tenant with a limit, and up to 0.14 s while the granting router is slow. The first version caused [K394](K394.md).

A limit per minute has the same gap: a holder whose coordinator is paused uses its first allowance for up to 2 s. Three simulated pauses in 45 s let a tenant with 3.5 times its limit on tokens use 97 to 126% of it, and a test on real processes saw 133%.

**Failed attempts:** None. For the rest, a router cannot know what a silent one has granted, so a router that answers only some calls and its standby can grant a burst each. Refusing meanwhile would break the same promise the other way, with
`rate_limit_exceeded` below the limit.
