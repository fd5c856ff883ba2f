# K1276: A busy core lowered bills

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After a restart on a shared core, 9 and 17 of 40 prompts with 22,695 tokens were billed as few as 4,826.

**Cause:** The tokenizer was loaded at its first job, and after 3 s an estimate was final.

**Fix:** A router loads the tokenizers of priced models at once. A count that is late continues, and corrects the bill and the pay. See [late-bills-and-pay.md](../late-bills-and-pay.md).

**Test:** `tests/router/test_recounts.py::test_late_count_corrects_the_estimate_of_a_price`
