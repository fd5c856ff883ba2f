# K377: A router of 0.7.0 in the owning metro dropped forwarded receipts

**Status:** removed

**Found by:** an independent model-run test

**Symptom:** With an upgraded entry, and two routers of 0.7.0 among the owning metro's three, 13 of 56 closed streams, cancelled streams and unfetched
background requests were free. Whole replies were billed.

**Cause:** A receipt went to a random router of the metro, and any answer counted as its acknowledgement. Release 0.7.0 ignores `Query.receipt`.
It also relays an outcome without its `open_bill`, so the entry sent no receipt for such a cancelled stream.

**Fix:** `ReceiptForwarder` asks the metro's routers until an upgraded one answers, which `Answer.retention_s` shows, and retries the unavailable ones.
A router of 0.7.0 gets `is_delivery` only for a receipt that it bills correctly. A failed stream that has written tokens always sends its receipt.

**Test:** None. Routers of different releases no longer call each other.

**Cost:** While a metro has no upgraded router, a partial receipt takes one query for each of its routers. A failed stream takes one more journal read.
A receipt is lost if no upgraded router of the metro is reachable for 5 minutes; a router that has ignored it is not asked again after its upgrade.
A delete through 0.7.0 can still overtake a receipt ([K341](K341.md)).

**Failed attempts:** None.
