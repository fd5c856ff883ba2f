# K1014: Late fetches of closed streams exceed a spend limit

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test

**Symptom:** Streams of 133 s were billed 3.5 times the limit. On release 0.9.0, late fetches were billed 20 cents under a limit of 10.

**Cause:** A coordinator dropped each reservation that the logs did not have after 60 s, and a fetch checked no limit.

**Fix:** A request counts until its outcome is billed. An unread answer with an `Idempotency-Key` counts in full until it expires. The late fetch of one without a key is admitted by the coordinator, and is withheld once the known costs have reached the limit. It stays stored and unbilled. See [spend-limits.md](../spend-limits.md#withheld-answers).

**Cost:** At the limit, such a fetch gets 409 until the limit is raised.

**Test:** `tests/simulator/test_spend_conservation.py::test_late_fetches_without_keys_stay_within_the_limit`, `tests/simulator/test_spend_conservation.py::test_late_fetches_use_the_whole_limit_and_lose_no_answer`

**Failed attempts:** Counting every unread answer blocked a tenant at 0.1% of its limit ([K1722](K1722.md)).
Cancelling a request without a client, once unread answers held a tenth of the limit, kept the bound. It was removed, because an owner knows neither why its reader is gone nor which answers were fetched since ([K1991](K1991.md)).
