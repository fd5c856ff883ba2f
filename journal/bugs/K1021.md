# K1021: Slow agents turn a spike into a collapse, sooner with many tenants

**Issue:** If agents lack CPU time during a spike, goodput falls below capacity and some streams start late

**Workaround:** Leave each agent spare CPU time. In `bench`, lower `--homes-per-process`

**Status:** partly fixed

**Rank:** 2

**Found by:** `bench` of `realistic.toml` with 1,800 tenants and 18,000 more requests in 30 s, on 32 cores at b7387a6f

**Symptom:** 127 on-time requests/s, against 664 in the simulator. 48% were refused and 5% cut, the first token's p99 was 15 s, and 308 streams started late (P4). With 20 tenants the same spike did not collapse.

**Cause:** A nearly full metro gets ten times its usual reservations, with any number of tenants. If agents answer them late, searches fail while slots are free, so the fair share refuses too little.
Each limit on failed searches was per tenant, and a small tenant never reached it. Its searches ran all their rounds, which delayed the agents further.

That the agents were the bottleneck on 32 cores is inferred, from runs with one router, 80 homes, 20 homes per process and a fifth of the load, on cores that other programs saturated.
One had 51% refused, 6% cut and a p99 of 14 s. Its agents missed their panels' answers, and 365 attempts ended as `reclaimed` without a reclaim. The control with 20 tenants had 0.2% cut and a p99 of 3 s, but as little goodput.

Ruled out:

- **CPU time by tenant.** Profiles of the router and of the agents with 1,800 tenants show no such work. Counters name at most 128 tenants, and metrics 500.
- **More work while agents are prompt.** Both counts of tenants send about 960 reservations/s in the simulator, with at most 4 failed searches/s.

**Fix:** `SearchThrottle` also counts failures for each model. While over a fifth of its searches fail, by 10 a second, a round without an offer ends any tenant's search. One tenant adds at most 2 to that count, so it cannot cause this.

The table has on-time requests/s in the simulator, with one router, 80 homes, and 180 requests/s for 18 s. A temporary patch passed the router's messages to each 20 homes through one queue, with the given time for each message.

| Time per message, and seed | 20 tenants, before | 1,800 tenants, before | 1,800 tenants, after |
|---|---|---|---|
| 1.5 ms, 1 | 104 | 76 | 112 |
| 1.5 ms, 2 | 116 | 81 | 105 |
| 2 ms, 1 | 62 | 51 | 69 |
| 3 ms, 1 | 36 | 31 | Not run |

Without that queue, the rule never applied in the same spike, in the spike with 30% of the homes gone, with gray links, or in an outage of 40% of the homes.

Still open: no limit follows the agents' delay, so first rounds alone can saturate them. Late starts remain: 29, 19 and 37 before in the first three rows, and 12, 14 and 59 after. A home that runs its own agent gets a twentieth of that queue's messages.

After the fix, the same scenario ran on real processes at a fifth of its size, with one router and 7 homes in a process, once for each row:

| Cores; the agents' longest wait for one | Tenants | On time, of 180/s | First token's p99 | Late starts |
|---|---|---|---|---|
| 18; 2% | 1,800 | 135/s, and all of the small tenants' | 754 ms | 0 |
| 7, shared; 39% | 1,800 | 84/s | 2,625 ms | 49 |
| 7, shared; 28% | 20 | 134/s | 1,089 ms | 0 |

So the collapse needs agents that lack CPU time. [One run at full size](../benchmark.md#three-repeats) since the fix had 574/s of 900.

**Test:** `tests/simulator/test_overload.py::test_failing_searches_of_many_small_tenants_end_after_one_round`, and `tests/router/test_admission.py::test_only_frequent_failures_of_many_tenants_congest_a_model`. The open part has none, because the simulator charges agents no CPU time.

**Failed attempts:** Without the limit on one tenant's part, the rows for seed 1 had 109 and 84 requests/s. But one tenant could then shorten all others' searches.
Lowering the router's limit on starting work while a model is congested changed nothing: 84/s on the 7 cores.
