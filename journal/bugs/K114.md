# K114: One crash excluded the only suitable home for good

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The request waited for a home that was drained, or whose context was too small.

**Cause:** "Is there another home?" was a looser test than the search's.

**Fix:** Both use `Demand.is_eligible`.

**Test:** `tests/simulator/test_blame.py::test_crashed_home_is_not_avoided_in_favour_of_a_drained_one`

**Cost:** None measured.

**Failed attempts:** None.
