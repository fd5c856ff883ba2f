# K2461: A pause of 6 s of a metro's only router restarted its streams

**Status:** fixed

**Rank:** 3

**Found by:** a simulated search for a slow recovery, after an independent model-run test had seen one of 9 s

**Symptom:** Every stream got `attempt_abandoned` as the router resumed, although its home still ran the attempt and dialled again 0.2 s later.

**Cause:** The owner waited for a home's new link only after a lost connection or a silent home. Here the home had closed the link, because the router was silent.

**Fix:** It also waits after a stall of its own. After about 8 s the home has stopped the attempt, as in an outage of the link.

The slow recovery itself did not show. After pauses of 1 to 90 s, with one router or three, the router accepted a request within 0.4 s in all 48 simulations.
A stream that had to move could wait 10 s for another home, which is [K2460](K2460.md).

**Test:** `tests/simulator/test_adoption.py::test_pause_of_the_only_router_only_pauses_its_stream`

**Cost:** After a longer pause, a stream gets its error 0.2 to 1.5 s later. With three routers, the streams' gaps did not change.
