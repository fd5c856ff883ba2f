# K1269: Long answers exceed a spend limit

**Status:** partly fixed

**Rank:** 1

**Issue:** Many answers that start within seconds, and are far longer than the tenant's recent ones, can exceed a spend limit

**Workaround:** Set `max_tokens` to 4,096 or less

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 38.4 cents were billed under a limit of 5.

**Cause:** A request reserved 256 output tokens, whatever it produced.

**Fix:** A `max_tokens` up to 4,096 is reserved in full. Otherwise a request reserves twice the recent mean, and then six times its own output so far. From 90% of the limit on it reserves its worst case. The same run is now billed 6.4 cents, which is within one request. See [spend-limits.md](../spend-limits.md).

**Why it remains:** 20 answers of 1,000 tokens that start within 5 s are billed 190 cents under a limit of 100. A router cannot tell them from short answers when it admits them, and never stops a running request.

**Test:** `tests/simulator/test_spend_conservation.py::test_long_answers_without_max_tokens_stay_within_the_limit`

**Failed attempts:** Reserving the whole context for every request kept the bound, but refused tenants at 0.04% of their limits ([K1720](K1720.md), [K1723](K1723.md)).
