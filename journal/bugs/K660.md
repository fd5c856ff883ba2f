# K660: A closed link prolonged the attempt of a partitioned router

**Status:** fixed

**Found by:** a simulator test that had passed only for its seed

**Symptom:** A partition left a router and a home without the journal, just after the client had left. In 4 of 10 seeds the home computed for 14 s, where the bound is 10 s.

**Cause:** The router had no receiver on that link, so it pinged it every 5 s, as an idle one. The home still ran the attempt, and so closed the link after 5 s of silence.
That dropped the router's lease, and the attempt got 10 s from the last message instead.

**Fix:** A lease that is running out also applies after its link has closed. A router without a certain session pings each home every 2.5 s, which also protects homes of 0.8.0.

**Test:** `tests/simulator/test_isolated_owner.py::test_attempt_stops_if_its_client_leaves_just_after_a_partition`, now with six seeds
