# K1014: Late fetches of closed streams exceed a spend limit

**Status:** partly fixed

**Rank:** 1

**Issue:** A tenant that closes streams without an `Idempotency-Key`, and fetches their answers later by ID, can exceed a spend limit by their costs

**Workaround:** Also set `--tokens-per-minute`, which counts every generated token

**Found by:** an independent model-run test

**Symptom:** Streams of 133 s were billed 3.5 times the limit. On release 0.9.0, late fetches were billed 20 cents under a limit of 10.

**Cause:** A coordinator dropped each reservation that the logs did not have after 60 s.

**Fix:** A request counts until its outcome is billed. An unread answer with an `Idempotency-Key` counts in full until it expires. See [spend-limits.md](../spend-limits.md).

**Why it remains:** Most such streams are never fetched, and refusing the fetch would withhold an acknowledged outcome. The test is billed 99 cents under a limit of 30.

**Test:** `tests/simulator/test_spend_conservation.py::test_limit_is_exceeded_by_at_most_one_request_for_each_metro`, `tests/simulator/test_spend_conservation.py::test_late_fetches_without_keys_stay_within_the_limit`

**Failed attempts:** Counting every unread answer blocked a tenant at 0.1% of its limit ([K1722](K1722.md)).
Cancelling a request without a client, once unread answers held a tenth of the limit, kept the bound. It was removed, because an owner knows neither why its reader is gone nor which answers were fetched since ([K1991](K1991.md)).
