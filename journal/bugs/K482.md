# K482: A cancel through a router of 0.7.0 dropped the bill of a `store: false` stream

**Severity:** minor

**Issue:** During an upgrade, a delete through a router of 0.7.0 right after the reply can make a completion free. Such routers can also leave a closed or cancelled stream's tokens unbilled

**Workaround:** Finish the upgrade

**Status:** partly fixed. A receipt that is over 30 s late is not billed. That is an expected failure in `tests/known_issues/test_late_bills.py`.

**Found by:** an independent model-run test

**Symptom:** An upgraded router owned the stream, a router of 0.7.0 took its cancel, and no token was billed (8 of 8).

**Cause:** An empty `adjustment` marks an undelivered text. Release 0.7.0 removes it at any delivery, and its rewrite drops the unknown `open_bill`
before the stream's receipt arrives. [K375](K375.md) was the same mistake in format 1.

**Fix:** The tombstone under the text, which 0.7.0 does not rewrite, has `open_bill_copy`. A receipt uses it if the text has no bill, and updates both in one transaction.

**Test:** `tests/journal/test_bill_copies.py`

**Cost:** Such a receipt writes one more key. A packed tombstone's copy is ignored, so the tokens stay free if the receipt is over 30 s late.

**Failed attempts:** By reasoning only: without the `adjustment`, a delivery through 0.7.0 would not start the erasure.
