# K2426: Answers of over two minutes did not raise a spend limit's mean output

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** After eight streams of 150 s, a burst of 24 was admitted whole instead of 9, as in [K2385](K2385.md).

**Cause:** A holder dropped its holding two minutes after the last admission, and then ignored the outputs.

**Fix:** A finished request's cost opens the holding again. That replaces the fix of K2385.

**Test:** `tests/simulator/test_spend_conservation.py::test_answers_that_outlast_their_holding_raise_the_mean_output`
