# K247: A cancel before the first token pays nothing for the prompt

**Status:** open

**Found by:** an independent model-run test

**Symptom:** A request of 20,000 prompt tokens that was cancelled 4 s into its prefill of 5 s has a usage record with no tokens. A cancelled request
should pay for its prompt.

**Cause:** `settle_request` bills a cancel only if `progress.token_count` is above 0.

**Test:** `tests/known_issues/test_core_finds.py::test_request_that_is_cancelled_in_its_prefill_pays_for_the_prompt`
