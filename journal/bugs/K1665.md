# K1665: Closed streams with keys hold a spend limit until their answers expire

**Status:** open

**Rank:** 2

**Issue:** The unread answers of requests that have an `Idempotency-Key` or have moved count against a spend limit until they expire

**Workaround:** Cancel a request at once when you close its stream, or delete it

**Found by:** a review of the fixes to spend limits

**Symptom:** A tenant whose unread answers would together cost its whole limit gets `rate_limit_exceeded`, although little is billed. Release 0.9.0 admitted it, and billed late fetches beyond the limit ([K1014](K1014.md)).

**Cause:** The unread part of a keyed answer can be fetched and billed until it expires, so it counts against the limit.

**Why it remains:** A router cannot know whether such an answer will be fetched. It must either count it, withhold it at the limit, or exceed the limit. A retryable refusal of a new request loses least.

**Test:** `tests/simulator/test_spend_conservation.py::test_abandoned_streams_with_keys_do_not_block_their_tenant`

**Failed attempts:** Cancelling a request without a client, once unread answers held a tenth of the limit, freed the rest of the limit. It was removed, because a keyed request must run to its end ([K1991](K1991.md)).
Treating keyed answers like those of [K1014](K1014.md) passed this bug's test. But a keyed client that came back at the limit got 409 instead of its answer, which failed `test_keyed_and_resumed_streams_are_delivered_at_the_limit`.
