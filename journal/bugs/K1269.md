# K1269: Long answers exceed a spend limit

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 38.4 cents were billed under a limit of 5.

**Cause:** A request reserved 256 output tokens, whatever it produced.

**Fix:** A request reserves further output while it runs, and fails with the limit's code if bills and other requests hold the whole limit. See [spend-limits.md](../spend-limits.md).

**Test:** `tests/simulator/test_spend_conservation.py::test_long_answers_without_max_tokens_stay_within_the_limit`, `tests/simulator/test_spend_conservation.py::test_burst_of_long_answers_is_stopped_near_the_limit`

**Cost:** A request without a `max_tokens` of 4,096 or less can fail at the limit.

**Failed attempts:** Reserving the whole context refused tenants at 0.04% of their limits ([K1720](K1720.md), [K1723](K1723.md)). Six times the output so far billed a burst 190% of the limit, and caused [K1823](K1823.md).
