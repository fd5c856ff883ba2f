# K375: In format 1, a cancel through a router of 0.7.0 billed no tokens

**Status:** removed

**Found by:** an independent model-run test

**Symptom:** A stream on an upgraded router paid only for its prompt if a router of 0.7.0 took its cancel (5 of 5), or its delete (2 of 5).
A stream that was resumed on such a router of the owner's metro and then cancelled paid only for its first connection (5 of 5).

**Cause:** The fix of [K308](K308.md) gave a failure `is_usage_deferred`. Release 0.7.0 then writes the only usage record at any query, before the
stream's receipt. Its tombstone also drops `open_bill`, and its own streams send no receipt.

**Fix:** The flag of a failure is `OpenBill.is_deferred`, which 0.7.0 ignores. `DeferredUsage` has a copy of the bill, for a tombstone without one.
The owner bills what it has relayed to a stream of 0.7.0 in its own metro, as it did for other metros.

**Test:** None. Routers of different releases no longer call each other.

**Cost:** A cancel through 0.7.0 now acts like any other in format 1: an open bill that gets no stream's complete receipt is written at the expiry,
and is free if a router of 0.7.0 runs that expiry ([K18](K18.md)).

**Failed attempts:** None.
