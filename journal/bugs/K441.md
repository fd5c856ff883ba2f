# K441: A request that overflowed to another metro counted twice against its rate limit

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K394](K394.md) exposed it in metros with several routers.

**Symptom:** At 8 requests/s under a limit of 10, 45 of 120 were refused.

**Cause:** Local admission counted the request, and the forwarder counted it again after the search had failed.

**Fix:** The local refusal says whether the request was counted.

**Test:** `tests/simulator/test_rate_limits.py::test_request_that_overflows_to_another_metro_counts_once`

**Cost:** None.

**Failed attempts:** None.
