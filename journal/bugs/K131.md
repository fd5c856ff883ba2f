# K131: A cancelled request paid for a high estimate of its prompt

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** 2.6 times the true count for Russian, and 27% too much for English.

**Cause:** The bill used the placement's estimate.

**Fix:** A bill uses its own estimate, which counts only the pieces that no tokenizer merges: words, groups of three digits, and short runs of scripts
without spaces.

**Test:** `tests/router/test_billed_estimates.py::test_cancelled_prompt_costs_no_more_than_a_completed_one`

**Cost:** A cancelled prompt can be billed at a quarter of its tokens, or far less if it is made for that ([K280](K280.md)). The model's tokenizer is not used, even where the catalogue has
one.

**Failed attempts:** None.
