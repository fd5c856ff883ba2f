# K1665: Closed streams with keys hold a spend limit until their answers expire

**Status:** fixed

**Rank:** 2

**Found by:** a review of the fixes to spend limits

**Symptom:** A tenant whose unread answers would together cost its whole limit gets `rate_limit_exceeded`, although little is billed. Release 0.9.0 admitted it, and billed late fetches beyond the limit ([K1014](K1014.md)).

**Cause:** The unread part of a keyed answer can be fetched and billed until it expires, so it counts against the limit.

**Fix:** That of [K1014](K1014.md): unread answers hold only about a tenth of the limit.

**Test:** `tests/simulator/test_spend_conservation.py::test_abandoned_streams_with_keys_do_not_block_their_tenant`

**Cost:** Beyond that tenth, a keyed request that finishes without a client is cancelled, and its repeat gets that failure.
