# K1720: Concurrent calls were refused at 0% of a spend limit

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** 8 of 24 workers got 429 under a limit of $10, with less than 2 cents billed.

**Cause:** The first fix of [K1269](K1269.md) reserved the whole context, 160 times the cost.

**Fix:** A request reserves an estimate that grows with its output. See [spend-limits.md](../spend-limits.md).

**Test:** `tests/simulator/test_spend_conservation.py::test_burst_without_max_tokens_is_admitted_far_below_the_limit`
