# K1723: Queued flex requests blocked a tenant at 0.04% of its spend limit

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** After 271 requests that cost 5 cents together, every call got 429 under a limit of $5.

**Cause:** That of [K1720](K1720.md).

**Fix:** That of K1720.

**Test:** `tests/simulator/test_spend_conservation.py::test_burst_without_max_tokens_is_admitted_far_below_the_limit`
