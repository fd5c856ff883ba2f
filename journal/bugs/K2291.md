# K2291: Four tenants' complex bodies made another's streams late

**Status:** fixed

**Rank:** 3

**Found by:** `scripts/isolation-benchmark four`

**Symptom:** Beside four tenants that sent bodies with tens of thousands of arrays and objects, a light tenant had 97% of its streams on time.

**Cause:** Such a body takes about 0.1 s in one step. Each tenant has a budget of its own, so several of those steps ran in one iteration of the event loop.

**Fix:** After a long step, the next complex body of any tenant waits for as long again. A creation that would wait over 0.35 s gets 429.

**Test:** `tests/api/test_metering.py::test_complex_bodies_of_several_tenants_leave_time_between_their_steps`
