# K125: A planned restart reversed the flex queue

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A tenant's later batch ran first, and requests of the earlier one failed at their deadline.

**Cause:** An adopted request was queued as if it had just arrived, and the sweep adopts the newest first.

**Fix:** The adopter computes the request's age, and each tenant's queue is sorted by it. The age is from wall time if that is within 5 s of journal
time, and otherwise from journal time.

**Test:** `tests/simulator/test_flex_queue.py::test_adopted_requests_keep_their_order_among_those_of_the_adopter`

**Cost:** Order across routers is only as exact as their clocks. Journal time stops in an outage, so a request that is adopted after one counts as
that much younger.

**Failed attempts:** None.
