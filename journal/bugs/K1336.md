# K1336: A burst of turns on a long conversation stalled a router

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** 64 turns on 4,000 messages stalled it for 4 s.

**Cause:** All were admitted before any was charged, and no later step checked the budget.

**Fix:** Each expensive step checks it.

**Test:** `tests/api/test_metering.py::test_burst_stops_at_the_budget_but_one_call_finishes`
