# K179: After a slow period, an idle GPU refused default requests for good

**Status:** partly fixed

**Found by:** an independent model-run test

**Symptom:** A few slow first tokens led to 429 without end, while the status was healthy.

**Cause:** The rates changed only with finished requests. The agent and the router both refuse by them, so no sample could correct them.

**Fix:** The prefill and decode models keep a baseline: their fastest stable weights, or the configured rates. If they are at least 1.5 times slower and get no sample for 20 s, they return to it. The router's filter reads the same rates from each report.
Still open: all tenants share one estimate, so a tenant that keeps sending requests that are slow by themselves repels others until 20 s after its last one.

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

**Test:** `tests/node/test_learning.py`; the open part is in `tests/known_issues/test_homes.py`.

**Cost:** A GPU that stays slow accepts a few requests that it starts late, after each 20 s without a sample.

**Failed attempts:** None. A return to the configured rates alone was rejected: an idle GPU would forget its true speed.
