# K1990: A router's restart stops requests far below their spend limit

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** Background responses that would cost 150 of 200 cents ran while their owner got SIGTERM. 26 of 30 were stopped, with at most 30 cents billed. Release 0.9.0 completed them.

**Cause:** The fix of [K1269](K1269.md) stopped requests by the upper bound that refuses new ones. That has reservations, and the output of an adopted request for both of its owners.

**Fix:** A stop depends on a separate lower bound, in which each request counts once. See [spend-limits.md](../spend-limits.md#what-may-stop-a-request). A router that stops in order also withdraws its requests' output from the upper bound.

**Test:** `tests/simulator/test_spend_conservation.py::test_no_request_fails_below_the_limit_through_restarts_and_kills`, `tests/simulator/test_spend_conservation.py::test_reservations_of_max_tokens_stop_no_request`, `tests/router/test_known_costs.py`
