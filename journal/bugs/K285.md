# K285: A background request that was adopted from a router of 0.7.0 was not billed

**Status:** removed

**Found by:** an independent model-run test, by reading; shown in the simulator only

**Symptom:** It completed, and was free unless it was fetched. It was never released.

**Cause:** As in [K279](K279.md): the earlier owner had stored no receipt.

**Fix:** A new router marks its records with `has_receipts`. An adopter takes an unmarked background request as acknowledged. An adopter of 0.7.0 does not, and bills it only if it is fetched ([K546](K546.md)).

**Test:** None. Routers of different releases no longer call each other.

**Cost:** One more field in each record, which 0.7.0 ignores. A stream that was closed on such an owner has no count to pass on.

**Failed attempts:** None.
