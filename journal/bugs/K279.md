# K279: Behind an entering router of 0.7.0, some requests were billed no tokens

**Status:** removed

**Found by:** an independent model-run test

**Symptom:** During an upgrade by metro, background responses and closed or cancelled streams had no bill. It was never released.

**Cause:** Since the fix of [K130](K130.md), only a receipt bills, and 0.7.0 sends none. Only its reads that reached the outcome were billed.

**Fix:** For a caller without receipts, the owner takes a query of a background request as its acknowledgement, and the relayed events as received.

**Test:** None. Routers of different releases no longer call each other.

**Cost:** Behind such a router, a stream that its link's failure breaks is billed as far as it was relayed. [K285](K285.md) has the same cause.

**Failed attempts:** None.
