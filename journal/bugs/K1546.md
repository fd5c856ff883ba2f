# K1546: Large totals fenced routers

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** `usage totals` over ranges of 100,000 keys blocked a router for over 3 s, and chats got 503.

**Cause:** The sum was one step on the event loop.

**Fix:** It runs in short steps. The slowest chat now takes 0.5 s.

**Test:** `tests/archive/test_totals.py::test_large_totals_are_summed_in_short_steps`
