# K1279: A burst of large completions was underbilled

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 45 of 80 completions were billed about 4,800 of their 97,573 prompt tokens.

**Cause:** The tokenizer's queue dropped jobs beyond 16 MiB, which were then estimated.

**Fix:** A job waits for room in the queue, and a late count corrects the bill.

**Test:** `tests/router/test_recounts.py::test_concurrent_recounts_get_their_own_results`, `tests/router/test_recounts.py::test_late_count_corrects_the_estimate_of_a_price`
