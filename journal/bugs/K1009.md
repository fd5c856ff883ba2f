# K1009: A spend limit could refuse finally while most of a request's cost remained

**Status:** fixed

**Found by:** `tests/e2e/test_limits.py::test_spend_limit_counts_earlier_costs_and_survives_a_restart_of_every_router`, which failed in 4 of 9 runs

**Symptom:** With 6.24 of 7 cents used, a request of 1.04 cents was admitted or got `x-should-retry: false`, at random.

**Cause:** Any remainder below one request was final if this metro's lease had drawn a high threshold, although the next lease would probably admit it.
In 1 of 18 further runs, a late first poll of the logs already had the first request, and the coordinator added its reservation again.

**Fix:** It is final only below half of the request. A larger one gets a retryable refusal, and reaches a lease after a mean of two renewals.
After a reached limit was raised, reservations add to the registry's figure. Without that figure, a late first poll can still count the first allowances twice, for a minute.

**Test:** The same, and `tests/router/test_lease_handover.py::test_reservation_that_a_late_first_poll_has_counts_once`
