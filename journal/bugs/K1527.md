# K1527: A truncated reply of the panel became a lease

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** `1000` of `10000` was taken as the budget.

**Cause:** The HTTP client took a closed connection for the end of any body.

**Fix:** A body with a length or chunks must be complete.

**Test:** `tests/node/test_http_clients.py::test_poller_refuses_a_body_that_ends_before_its_length`

**Cost:** None.
