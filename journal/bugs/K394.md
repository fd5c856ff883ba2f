# K394: A refused request consumed the rate limit

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K248](K248.md) caused it.

**Symptom:** With two routers and 0.1 requests/s, the retry of a `fleet_busy` got `rate_limit_exceeded`, although no request had been accepted.

**Cause:** The grant counted the request before readiness, journal space and admission had been checked.

**Fix:** Admission counts the request, as with one router, so one whose search fails still counts. The grant of a refused request is returned.

**Test:** `tests/simulator/test_rate_limits.py::test_request_that_admission_refuses_does_not_count`

**Cost:** One more message within the metro for each such refusal.

**Failed attempts:** None.
