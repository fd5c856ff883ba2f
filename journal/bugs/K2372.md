# K2372: one slow first prefill stayed in a GPU's estimate

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K860](K860.md) caused it

**Symptom:** After a first prefill of 3.7 s, prompts that shared a cached system prompt never corrected the estimate. Two thirds of them got 429 beside a mostly idle GPU.

**Cause:** Only a prefill of the first positions could lower their cost, and no other one came.

**Fix:** No position costs less than the first ones, so every prefill's time for each new token bounds that cost.

**Test:** `tests/node/test_learning.py::test_slow_first_prefill_is_forgotten_while_prompts_share_a_cached_prefix`

**Cost:** None. The estimates of K860 stay within 0.05, and those of a GPU that is faster than configured improve.
