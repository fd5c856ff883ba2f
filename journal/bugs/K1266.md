# K1266: A cancelled stream paid the full price for its cached prompt

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A stream that was cancelled after 34 of 300 tokens cost 5.1 times as much as the whole answer.

**Cause:** Only the last event of an attempt had the cached tokens.

**Fix:** A home reports the reused tokens with its first events, and the bill of a cancel keeps them. A home of release 0.9.0 reports none.

**Test:** `tests/e2e/test_cancelled_bills.py::test_cancel_is_billed_by_the_tokenizer_and_keeps_its_cached_part`
