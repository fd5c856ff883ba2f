# K2385: Slow answers did not raise a spend limit's mean output

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** After eight streams of 75 s, a burst of 24 was admitted whole instead of 9, as in [K2380](K2380.md).

**Cause:** A settlement removes the reservations of running requests from their holder. It then released its lease early ([K2144](K2144.md)), and ignored their outputs.

**Fix:** A finished request opens the holding again ([K2426](K2426.md)).

**Test:** `tests/simulator/test_spend_conservation.py::test_answers_that_outlast_their_holding_raise_the_mean_output`
