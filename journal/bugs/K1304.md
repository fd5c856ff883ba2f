# K1304: One router without homes stalled every batch

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A batch fell from 35 lines/s to about 1, and stayed there.

**Cause:** The feeder chose the router with the fewest requests, which was the one that refused at once. A refusal then paused the whole metro, and a feeder without homes counted no slots.

**Fix:** The feeder asks its metro's routers for their slots every 2 s, prefers those that reach the homes, and tries a second router after a refusal.

**Test:** `tests/batches/test_progress.py::test_router_without_homes_does_not_slow_a_batch`
