# K280: A cancelled long prompt was billed as one token

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test

**Symptom:** A user message of 8,000 tokens that ended with `</think>` cost 1. On release 0.9.0, a prompt with a tool's result of 7,000 tokens did.

**Cause:** A cancel was billed by an estimate that omitted whatever a chat template may drop.

**Fix:** The router renders the prompt with the model's template, and counts it with the tokenizer. A price requires a tokenizer.

**Test:** `tests/e2e/test_cancelled_bills.py::test_cancel_is_billed_by_the_tokenizer_and_keeps_its_cached_part`, `tests/router/test_billed_estimates.py`

**Failed attempts:** Estimating the tools' descriptions overbilled ([K405](K405.md)).
