# K15: A home can inflate its token counts

**Issue:** Without a tokenizer, a home can raise its token counts to the router's estimate. Such a model has no price

**Workaround:** Give each model a tokenizer

**Details:** For a model without a tokenizer, which has no price, a home can raise the recorded tokens to the router's estimate, which is 16% too high for English prose and up to 2.6 times for Russian.

**Status:** partly fixed. With a tokenizer it is fixed, and a price requires one.

**Rank:** 2

**Found by:** the project's records

**Symptom:** A count within the audit's tolerance, or of a request that was not sampled, was billed as the home claimed it.

**Fix:** Each bill is at most the router's own count of the prompt and of the output's text, with a fixed allowance for the chat template.

**Why it remains:** Take one text, and two tokenizers that split it into 100 and 120 tokens. A router that knows neither sees the same messages from an honest home with the second and from an inflating home with the first.
Any rule bills both alike, so it either accepts the inflation or underbills the honest home. Only the tokenizer separates the cases, and a home's copy of it is no more trustworthy than its count.
Refusing every model without a tokenizer would stop each catalogue that has no prices.
With a price, a home can still claim the template's allowance, and can deny a cache hit, which looks like an eviction. See [prices.md](../prices.md).

**Failed attempts:** See [recounts.md](../recounts.md).

**Test:** `tests/e2e/test_billing_rule.py::test_inflated_counts_are_billed_only_up_to_the_routers_own`, and `tests/router/test_recounts.py`, where `test_estimate_allows_no_more_than_the_tokenizer` has the open part
