# K2101: Slow reads and far voters refused requests with long deadlines

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test

**Symptom:** With 0.9 s for each call to the object store, an idle metro gave `router_stalled` to every turn with a deadline of 10 or 30 s. With 320 ms between metros, 11 of 12 keyed calls with 30 s got 429.

**Cause:** A search and a forwarder's wait ended 0.8 s after the arrival, whatever the deadline.

**Fix:** If the deadline allows, reads of over 0.4 s do not count against the search, and a slow election extends the forwarder's timeout.

**Test:** `tests/simulator/test_long_deadlines.py`

**Cost:** A refusal of such a request comes that much later ([K129](K129.md)).
