# K80: The goodput ratio was deleted from a test

**Status:** fixed

**Found by:** the project's records

**Symptom:** Goodput in an overload is 91.3% of the peak, against 92%.

**Cause:** The test was relaxed after it failed.

**Fix:** None was aimed at it. After the changes to the journal and the registry, eight seeds give 92.8 to 93.9%. Which change raised it was not examined.

**Test:** `tests/simulator/test_overload.py::test_sustained_overload_keeps_92_percent_of_the_peak_goodput`

**Cost:** None.

**Failed attempts:** No speed work was tried. Unrelated fixes moved the figure to 92.7% and back to 91.7%, so the expected failure can flip.
