# K1549: Many new spend limits stalled a router

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** While 300,000 tenants got a limit, 9% of another tenant's chats got 503.

**Cause:** The coordinator checked all changed limits in one step.

**Fix:** It checks 1,000 in each poll. The slowest chat now takes 0.3 s.

**Test:** `tests/router/test_spend_coordinator.py::test_one_step_opens_the_ledgers_of_only_one_poll`
