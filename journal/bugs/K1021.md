# K1021: Slow agents turn a spike into a collapse, sooner with many tenants

**Status:** fixed

**Rank:** 2

**Found by:** `bench` of `realistic.toml` with 1,800 tenants and 18,000 more requests in 30 s, on 32 cores at b7387a6f

**Symptom:** 127 on-time requests/s, against 664 in the simulator. 48% were refused and 5% cut, the first token's p99 was 15 s, and 308 streams started late (P4). With 20 tenants the same spike did not collapse.

**Cause:** A late reply makes a good offer less likely, so the next round sent more reservations, which delayed the agents further. A search then sent ten instead of two.
Searches failed while slots were free, so the fair share refused too little. Each limit on failed searches was per tenant, and a small tenant never reached it.

Ruled out: CPU time by tenant. Profiles of the router and of the agents with 1,800 tenants show no such work.

**Fix:** `SearchThrottle` also counts failures for each model. While over a fifth of its searches fail, by 10 a second, a round without an offer ends any tenant's search.
That alone raised a simulated 76 and 81 requests/s to 112 and 105, of 130, but first rounds could still saturate the agents.

A router now also has a window of unanswered reservations, beyond which a round sends only two. [overload.md](../overload.md#slow-agents) has the measurements, and [K1900](K1900.md) the late starts.

**Test:** `tests/simulator/test_saturation.py::test_slow_agents_get_no_more_reservations_than_they_can_answer`, and `tests/simulator/test_overload.py::test_failing_searches_of_many_small_tenants_end_after_one_round`

**Failed attempts:** Without a limit on one tenant's part of the model's count, one tenant could shorten all others' searches.
Lowering the router's limit on starting work while a model is congested changed nothing: 84/s on real processes with starved agents.
