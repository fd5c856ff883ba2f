# K1564: A busy metro's journal outage refused streams beside idle GPUs

**Status:** fixed

**Found by:** an independent model-run simulation of 0.9.0, in which 77% of the traffic entered at a metro whose journal was down for 24 s.

**Cause:** Admission shrinks its window while the router's own commits lag, and counted forwarded requests in the same window. The outage's pending writes held it at its floor of 32.
A router that forwards 100 requests a second for 0.15 s each then refused its bursts from their headers, although it committed nothing.

**Fix:** The commits' lag no longer limits work that a router may forward.

**Test:** `test_router_without_its_journal_forwards_every_request` in `tests/simulator/test_saturation.py`.
