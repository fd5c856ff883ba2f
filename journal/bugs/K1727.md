# K1727: A very late count paid a home too little

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** 11,983 of 12,301 billed prompt tokens were paid.

**Cause:** The adjustment's pay assumed that the first record had been paid by the late count too.

**Fix:** It is the difference between the pay by both counts.

**Test:** `tests/router/test_recounts.py::test_late_count_corrects_the_estimate_of_a_price`
