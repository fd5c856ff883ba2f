# K179: After a slow period, an idle GPU refused default requests for good

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A few slow first tokens led to 429 without end, while the status was healthy.

**Cause:** The rates changed only with finished requests. The agent and the router both refuse by them, so no sample could correct them.

**Fix:** The prefill and decode models keep a baseline: their fastest stable weights, or the configured rates. If they are at least 1.5 times slower and get no sample for 20 s, they return to it. The router's filter reads the same rates from each report.
All tenants also shared one estimate, so a tenant that kept sending requests that are slow by themselves repelled the others. A `Reserve` now carries a hash of its tenant. While at most three tenants have had slow prefills, the agent predicts the others' from the baseline, and reports that rate to the routers too.

The other learned values, checked by reading only:

| Value | Without traffic |
|---|---|
| Time to cancel a prefill | Returns with the prefill model |
| Interleaved token time, `keeps_cancelled_work` | Stay, but do not affect an idle GPU's admission |
| Cache size, mean output length | Stay; the next requests correct them |
| Stop time | Stays, at most 0.5 s, and refuses nothing |
| Suspension after failures | 2 s |
| Mean load, inflow, reputation, recent cuts | Decay with time |
| Round-trip time | Pings measure it |
| The router's work limit | Inactive at a low rate of work |

**Test:** `tests/node/test_learning.py` and `tests/simulator/test_fairness.py::test_idle_gpu_takes_requests_between_another_tenants_slow_ones`. The former expected failure sent every request without a tenant, and so contradicted `test_slow_period_is_forgotten_without_traffic`. It now names two tenants.

**Cost:** A GPU that stays slow accepts a few requests that it starts late, after each 20 s without a sample, and the first requests of up to three further tenants. Four tenants with slow requests still count as a slow GPU. A home can tell which requests share a tenant, even if they set their own `cache_salt`. Older routers and agents keep one estimate.

**Failed attempts:** None. A return to the configured rates alone was rejected: an idle GPU would forget its true speed.
