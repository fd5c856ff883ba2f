# K80: The goodput ratio was deleted from a test

**Severity:** availability

**Issue:** Speed goals are missed: goodput in an overload is 91% of the peak, a gray home pulls for up to 7 s, and load passes beyond neighbours only with forwarding. Their tests are in `tests/simulator` and `tests/metros`

**Status:** open. The strict test is back as an expected failure, but the speed goal is still missed.

**Found by:** the project's records

**Symptom:** Goodput in an overload is 91.3% of the peak, against 92%.

**Cause:** The test was relaxed after it failed.

**Fix:** The assertion is restored.

**Test:** `tests/simulator/test_overload.py::test_sustained_overload_keeps_92_percent_of_the_peak_goodput`

**Cost:** None.

**Failed attempts:** No speed work was tried. Unrelated fixes moved the figure to 92.7% and back to 91.7%, so the expected failure can flip.
