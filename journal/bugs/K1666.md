# K1666: A stopping router answered with partial usage

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run load test with random faults

**Symptom:** The usage API gave 200 with 43 requests, between answers with 119 and 126.

**Cause:** The stop cancelled the dial of another metro, and thereby the task that waited for it. A `TaskGroup` treats a cancelled task as finished.

**Fix:** `run_concurrently` raises 503 `router_draining` for such a task. That also covers the reads of a chain of responses.

**Test:** `tests/simulator/test_complete_sums.py::test_costs_are_refused_by_a_router_that_stops_during_the_query`
