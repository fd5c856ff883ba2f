# K395: A lowered rate limit charged earlier requests at the new rate

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After a burst of 60 at 100 requests/s and ten idle seconds, a limit of 1 request/s gave 429 for 36 s.

**Cause:** A bucket's debt was kept in requests, and repaid at the present rate.

**Fix:** A lower rate scales the debt, so that its duration stays.

**Test:** `tests/simulator/test_rate_limits.py::test_lower_limit_does_not_prolong_the_debt_of_earlier_requests`

**Cost:** None.

**Failed attempts:** None.
