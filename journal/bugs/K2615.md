# K2615: A rolling restart lets tenants exceed a limit of tokens per minute

**Status:** open

**Rank:** 2

**Issue:** While routers restart in turn, a tenant can exceed its limit of tokens per minute: by up to 46% with real processes, and by 56% in a simulation

**Workaround:** None has been tested. Where the limit must hold, lower it by half before a rolling restart

**Found by:** an independent model-run test

**Symptom:** Five routers in three metros restarted in turn, 13 s apart. Five of eight tenants with a limit of 1,500 got 1,836 to 2,193 tokens in 59 s (2 of 2 runs). Without restarts, the maximum was 1,632. Release 0.9.0 also reaches 2,193. The fix of [K1287](K1287.md) does not cover this case.

**Cause:** Not isolated. There are two candidates in `router/limits/leases.py`:

- `Ledger._continue_from` calls `fill_evenly`, which replaces a window of bursts with a uniform one, so recent use expires early. The simulation supports this: it bills 156% of the limit if a small burst precedes the load by 35 s, and 100% without that burst.
- In `prepare_offer`, each new holder's first allowance ignores the fleet's use. This was not measured.

**Test:** `tests/simulator/test_fleet_limits.py::test_limit_per_minute_survives_a_rolling_restart`, an expected failure. Its case without restarts passes.

**Failed attempts:** None.
