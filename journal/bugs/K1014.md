# K1014: Late fetches of closed streams exceed a spend limit

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test

**Symptom:** Streams of 133 s were billed 3.5 times the limit. On release 0.9.0, late fetches were billed 20 cents under a limit of 10.

**Cause:** A coordinator dropped each reservation that the logs did not have after 60 s.

**Fix:** A request counts until its outcome is billed, and every unread answer until it expires. Once those hold a tenth of the limit, a request whose client has left ends as cancelled. See [spend-limits.md](../spend-limits.md).

**Test:** `tests/simulator/test_spend_conservation.py::test_limit_is_exceeded_by_at_most_one_request_for_each_metro`, `tests/simulator/test_spend_conservation.py::test_late_fetches_without_keys_stay_within_the_limit`, `tests/simulator/test_spend_conservation.py::test_answers_of_closed_streams_are_kept_up_to_a_tenth_of_the_limit`

**Cost:** Beyond that tenth, a closed stream can be resumed only while it runs.

**Failed attempts:** Counting every unread answer, with no bound on them, blocked a tenant at 0.1% of its limit ([K1722](K1722.md)). Counting only keyed ones billed 99 cents under a limit of 30.
