# K450: A metro refused requests beside an idle home

**Status:** fixed

**Found by:** the fault simulator at 88f712d, seed 9192

**Symptom:** The probes after the faults got `fleet_busy`.

**Cause:** No fault was involved. A round lasts 1.5 times the median round trip, and was extended only if most replies were missing. Two full GPUs were 2 ms away and the idle one 46 ms, so each search ended before its pull arrived.

**Fix:** Before it refuses, a search waits for each healthy link for 1.5 times that link's own round trip. For a tenant that is already being refused, it waits at most 140 ms.

**Test:** `tests/simulator/test_gray_links.py::test_idle_distant_home_gets_the_requests_that_near_homes_decline`

**Cost:** A tenant's first 429 can come about 0.2 s later, still within 800 ms.

**Failed attempts:** Waiting for gray links too delayed busy replies to 460 ms, and failed two tests of `tests/simulator/test_overload.py`.
