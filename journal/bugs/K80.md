# K80: The goodput ratio was deleted from a test

**Status:** fixed

**Found by:** the project's records

**Symptom:** Goodput in an overload is 91.3% of the peak, against 92%.

**Cause:** The test was relaxed after it failed.

**Fix:** The assertion is restored. It now passes with 92.7%, as a side effect of other fixes. We did not find out which.

**Test:** `tests/simulator/test_overload.py::test_sustained_overload_keeps_92_percent_of_the_peak_goodput`

**Cost:** None.

**Failed attempts:** No speed work was tried.
