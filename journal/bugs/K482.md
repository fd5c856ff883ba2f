# K482: A cancel through a router of 0.7.0 dropped the bill of a `store: false` stream

**Status:** removed. What remained existed only beside routers of 0.7.0.

**Found by:** an independent model-run test

**Symptom:** An upgraded router owned the stream, a router of 0.7.0 took its cancel, and no token was billed (8 of 8).

**Cause:** An empty `adjustment` marks an undelivered text. Release 0.7.0 removes it at any delivery, and its rewrite drops the unknown `open_bill`
before the stream's receipt arrives. [K375](K375.md) was the same mistake in format 1.

**Fix:** A bill is a value of its own, which no fetch, cancel or delete rewrites.

**Test:** `tests/journal/test_receipt_orders.py`

**Cost:** Such a receipt writes one more key. A packed tombstone's copy is ignored, so the tokens stay free if the receipt is over 30 s late.

**Failed attempts:** By reasoning only: without the `adjustment`, a delivery through 0.7.0 would not start the erasure.
