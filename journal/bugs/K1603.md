# K1603: a drained router stays while its journal is down

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Cause:** A drain waited for the receipts that bill its last streams, which only its memory had ([K448](K448.md)).

**Test:** `test_drained_router_exits_during_a_journal_outage` and the next one in `tests/simulator/test_pending_receipts.py`

**Fix:** After 1.5 s it gives them to another router of its metro, and exits. Only if no router stays, or none can be reached, does it wait for the journal, because an exit would lose those bills.
