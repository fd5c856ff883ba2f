# K1292: A price was accepted with an unreadable tokenizer

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** `status` was healthy, and 378 tokens were billed as 197.

**Cause:** A tokenizer was first read for a bill, and a failure was only logged.

**Fix:** Routers load the tokenizers of priced models at once, and `status` reports one that fails.

**Test:** `tests/router/test_recounts.py::test_unreadable_tokenizer_of_a_priced_model_is_found_before_any_request`
