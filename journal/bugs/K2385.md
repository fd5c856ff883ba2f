# K2385: Slow answers did not raise a spend limit's mean output

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** After eight streams of 75 s, a burst of 24 was admitted whole instead of 9, as in [K2380](K2380.md).

**Cause:** A settlement removes the reservations of running requests from their holder. It then released its lease early ([K2144](K2144.md)), and ignored their outputs.

**Fix:** A holder whose request has outlasted a settlement keeps its lease for the usual two minutes.

**Test:** `tests/router/test_running_costs.py::test_holding_waits_for_the_output_of_a_request_that_outlasts_its_settlement`
