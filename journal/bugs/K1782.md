# K1782: A tenant's fetches were limited to half of the documented rate

**Status:** fixed

**Found by:** an independent model-run test, before the release

**Symptom:** At 900 fetches a second, the median waited 8.4 s after 15 s.

**Cause:** The fix of [K1333](K1333.md) charged a small fetch its measured 0.4 ms instead of 0.2 ms.

**Fix:** The fixed charge covers a query's first 0.5 ms.

**Test:** `tests/api/test_metering.py::test_small_queries_keep_their_documented_rate`

**Cost:** Small queries can take more than their quarter of the core, as in 0.9.0. Expensive calls cannot, even on an idle router: in one run, 12% of a tenant's 28 turns a second on conversations of 400 items got 429.
