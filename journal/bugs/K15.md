# K15: A home can inflate its token counts

**Severity:** security

**Issue:** For a model without a `tokenizer_path`, a home can raise a bill to the router's estimate, which is 16% too high for English prose and up to 2.6 times for Russian

**Workaround:** Give each model a tokenizer

**Status:** partly fixed. Without a tokenizer, the limit is only an estimate.

**Found by:** the project's records

**Symptom:** A count within the audit's tolerance, or of a request that was not sampled, was billed as the home claimed it.

**Failed attempts:** See [recounts.md](../recounts.md).

**Fix:** Each bill is at most the router's own count of the prompt and of the output's text, with a fixed allowance for the chat template.

**Test:** `tests/e2e/test_billing_rule.py::test_inflated_counts_are_billed_only_up_to_the_routers_own`, and `tests/router/test_recounts.py`
