# K457: A slow journal failed every request while homes missed one router

**Rank:** 2

**Issue:** Long generations keep restarting while homes cannot reach one router and commits take over 4.8 s

**Workaround:** Repair either fault

**Status:** partly fixed. Generations still restart if commits take over 4.8 s. That is an expected failure in `tests/simulator/test_absent_routers.py::test_commits_of_7_s_restart_no_attempt_while_homes_miss_a_router`.

**Found by:** an independent model-run test. The lease of [K111](K111.md) caused it.

**Symptom:** With fsyncs of 0.6 s, and a router that no home reached, 8 of 8 requests of the other routers ended with `attempts_exhausted`.

**Cause:** A session is never certain while heartbeats take 2 s, and only hearing from every router renewed the lease. Each stop counted as an attempt.

**Fix:** A router reports the age of each late heartbeat, and the lease counts from its sending. An expired lease does not count toward the five attempts.

**Test:** `tests/simulator/test_absent_routers.py`. Of 117 simulated journals with delays of up to 20 s, none exhausts a request, against 38 before.

**Cost:** One ping to each home for each late heartbeat. While homes miss a router and commits take over 4.8 s, a lease still expires between two heartbeats, so long generations restart until one of the faults ends.

**Failed attempts:** A router whose heartbeat was late also read its session each second, and counted the lease from each read. With concurrent calls, the simulated attempt then survived commits of 7 s.
But the real stores send one urgent batch at a time, and other calls time out after 1 s when the journal slows. With that order the reads delayed the heartbeats: at commits of 3 s and 4.5 s, the request started nine times instead of once. It was not kept.

**Why it remains:** As in [K118](K118.md), only an answer of the journal shows that the router which the home misses has not moved the request. Some latency defeats any lease.
