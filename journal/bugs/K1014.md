# K1014: Late fetches of closed streams exceed a spend limit

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test

**Symptom:** Streams of 133 s were billed 3.5 times the limit. On release 0.9.0, late fetches were billed 20 cents under a limit of 10.

**Cause:** A coordinator dropped each reservation that the logs did not have after 60 s, and a fetch checked no limit.

**Fix:** A request counts until its outcome is billed. An unread completion counts in full until it expires. While over 5% of the limit is unbilled, a request without a client or a key does not complete until its client returns. See [spend-limits.md](../spend-limits.md#decisions-before-the-commit).

**Cost:** Such a request is cancelled after 30 s without a reader, even if its generation has ended.

**Test:** `tests/simulator/test_spend_conservation.py::test_late_fetches_without_keys_stay_within_the_limit`, `tests/simulator/test_spend_conservation.py::test_late_fetch_of_a_completion_succeeds_at_the_limit`, `tests/simulator/test_spend_conservation.py::test_closed_stream_that_awaits_its_reader_can_be_resumed`

**Failed attempts:** Counting every unread answer blocked a tenant at 0.1% of its limit ([K1722](K1722.md)).
Cancelling a request without a client, once unread answers held a tenth of the limit, kept the bound. It was removed, because an owner knows neither why its reader is gone nor which answers were fetched since ([K1991](K1991.md)).
Answering a late fetch with 409 at the limit kept the bound too, but was an exception to P2.
