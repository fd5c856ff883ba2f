# K249: With over 16 routers, uneven traffic gets 429 below the rate limit

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With 21 routers and a limit of 10 requests/s, a tenant sent 8/s through one router and 1/s through the others. It got 24 or 25 refusals
in 40 s.

**Cause:** `send_counters` sent a router's counts to 15 fixed successors, and `MetroCounters` multiplied them by (routers - 1) / 15. That is right only for even traffic.

**Fix:** Counts of rate-limited requests go to every router, and are not multiplied.

**Test:** `tests/simulator/test_rate_limits.py::test_uneven_traffic_below_the_rate_limit_is_not_refused`

**Cost:** With over 16 routers, one that serves a tenant with a rate limit keeps a link to every other. Routers of 0.7.0 still multiply the counts.

**Failed attempts:** None.
