# K1603: a drained router stays while its journal is down

**Status:** open

**Rank:** 2

**Issue:** While its journal is down, a router with an unwritten receipt exits only after `drain_timeout_s`

**Workaround:** Send a second signal, which forgoes those bills

**Found by:** an independent model-run test of release 0.9.0

**Cause:** A drain waits for the receipts that bill its last streams, which only its memory has ([K448](K448.md)). A fix must store them on the router's disk or hand them to another router.

**Test:** `tests/simulator/test_pending_receipts.py::test_drained_router_exits_during_a_journal_outage`

**Failed attempts:** None.
