# K249: With over 16 routers, uneven traffic gets 429 below the rate limit

**Status:** open

**Found by:** an independent model-run test

**Symptom:** With 21 routers and a limit of 10 requests/s, a tenant sent 8/s through one router and 1/s through the others. It got 24 or 25 refusals
in 40 s.

**Cause:** `send_counters` sends a router's counts to 15 fixed successors, and `MetroCounters` multiplies them by (routers - 1) / 15. That is right
only for even traffic.

**Test:** `tests/known_issues/test_core_finds.py::test_uneven_traffic_below_the_rate_limit_is_not_refused`
