# K377: A router of 0.7.0 in the owning metro dropped forwarded receipts

**Severity:** minor

**Issue:** During an upgrade, a delete through a router of 0.7.0 right after the reply can make a completion free. Such routers can also leave a closed or cancelled stream's tokens unbilled

**Workaround:** Finish the upgrade

**Status:** partly fixed. A receipt is lost after 5 minutes without an upgraded router.

**Found by:** an independent model-run test

**Symptom:** With an upgraded entry, and two routers of 0.7.0 among the owning metro's three, 13 of 56 closed streams, cancelled streams and unfetched
background requests were free. Whole replies were billed.

**Cause:** A receipt went to a random router of the metro, and any answer counted as its acknowledgement. Release 0.7.0 ignores `Query.receipt`.
It also relays an outcome without its `open_bill`, so the entry sent no receipt for such a cancelled stream.

**Fix:** `ReceiptForwarder` asks the metro's routers until an upgraded one answers, which `Answer.retention_s` shows, and retries the unavailable ones.
A router of 0.7.0 gets `is_delivery` only for a receipt that it bills correctly. A failed stream that has written tokens always sends its receipt.

**Test:** `tests/simulator/test_forwarded_receipts.py`

**Expected failure:** `tests/known_issues/test_upgrade_bills.py`. After a partition of 330 s, a stream that received 120 tokens pays for 1.

**Cost:** While a metro has no upgraded router, a partial receipt takes one query for each of its routers. A failed stream takes one more journal read.
A receipt is lost if no upgraded router of the metro is reachable for 5 minutes; a router that has ignored it is not asked again after its upgrade.
A delete through 0.7.0 can still overtake a receipt ([K341](K341.md)).

**Failed attempts:** None.
