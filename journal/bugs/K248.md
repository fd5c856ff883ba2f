# K248: Each router admits a whole burst of a rate limit

**Status:** open

**Found by:** an independent model-run test

**Symptom:** With a limit of 5 requests/s, six routers accepted 32 to 36 concurrent requests instead of 6, and then refused the tenant for 6 s.

**Cause:** In `RateLimits`, each router has the whole bucket, and learns of the others' requests a tick later.

**Fix:** None.

**Test:** `tests/known_issues/test_core_finds.py::test_burst_of_a_rate_limit_applies_to_all_routers_together`

**Failed attempts:** None was run. Dividing the burst among the routers would refuse a documented burst through one of them. An exact limit needs one router that grants each request of the tenant, which costs a round trip and a new method between routers.
