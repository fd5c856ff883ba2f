# K1283: The removal of a model lowered the bills of running requests

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A prompt of 4,995 tokens was billed as 2,753.

**Cause:** The count looked up the tokenizer in the current catalogue.

**Fix:** A request stores its tokenizer's path when it is accepted.

**Test:** `tests/router/test_recounts.py::test_late_count_corrects_the_estimate_of_a_price`
