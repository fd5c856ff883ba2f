# K390: A partition duplicates a generation if its adopter had been down

**Rank:** 2

**Issue:** Two attempts compute at once if a home and all running routers lose the journal, and another router starts

**Workaround:** Stop the isolated routers first

**Status:** open

**Found by:** an independent model-run test

**Symptom:** A router was stopped, the other was cut off together with a home, and the first started again. Two attempts computed for 30 s, and the client got over 900 tokens of the abandoned one.

**Cause:** The lease of [K111](K111.md) is renewed while a home hears from every router. That number comes from the newest directory, which lists only routers with a session.

**Fix:** None. A home cannot tell this partition from a journal outage beside a stopped router. Any fix restarts the generations in such an outage, and misses a router that was never seen.

**Test:** The expected failure in `tests/simulator/test_overlap.py::test_attempt_stops_if_its_home_does_not_know_of_the_adopter`

**Cost:** None.

**Failed attempts:** Commit fbda278 made a home require the largest number of routers of the last 24 hours. It fixed this case, caused the worse [K428](K428.md), and was undone.
A second attempt, after [K457](K457.md), had the router send that number only after 34 s without a late heartbeat. It fixed this case on real processes, and failed no request on 117 simulated slow journals.
But with a stopped router and fsyncs of 1.1 s, all 8 generations restarted once and their calls got 503, against none without it. It was not merged.
