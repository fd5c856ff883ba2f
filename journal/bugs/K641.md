# K641: In an overload, tenants within their share are served less than 99% of the time

**Severity:** availability

**Issue:** At three times the peak load on slow links, 97 to 100% of the requests of tenants within their share are on time, where the goal is 99%

**Status:** open

**Found by:** a test that failed after its random draws had changed ([K760](K760.md)).

**Symptom:** Over 12 simulated seeds, the sustained share has a mean of 98.97% and a minimum of 97.3%, and five seeds miss 99%. Release 0.8.0 has 98.99% and 97.3%, and six miss it. Its test used a seed that passed.

**Cause:** Not examined.

**Test:** `tests/simulator/test_overload.py::test_overload_serves_99_percent_of_the_requests_within_a_share` is an expected failure that may pass. `test_overload_keeps_fair_shares` requires 96%.

**Failed attempts:** None.
