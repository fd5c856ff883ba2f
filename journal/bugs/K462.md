# K462: Repeats of an idempotency key counted against the rate limit

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K151](K151.md) made it part of plain use.

**Symptom:** At half of their tenant's limit, 25 of 70 long calls of the Python client raised `rate_limit_exceeded`.

**Cause:** The client repeats a call every 15 s. A router counted each before it knew that it was a repeat, and an entry refused one above the limit without looking for its key.

**Fix:** A repeat that attaches is refunded to the router's bucket, the other routers' buckets and the grant. Before an entry refuses a keyed request for its rate,
it asks for the key, within the same budget of lookups as an owner.

**Test:** `test_repeats_do_not_count_against_the_rate_limit` and the test after it in `tests/simulator/test_rate_limits.py`

**Cost:** A repeat holds a token until it attaches, and up to 0.2 s longer at the other routers. The limit no longer bounds the rate of repeats.
An entry's 429 for a keyed request takes a round trip to its owner. A repeat that a router of 0.7.0 counts or answers is not refunded.

**Failed attempts:** None.
