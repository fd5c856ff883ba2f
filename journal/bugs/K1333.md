# K1333: Listing items of nested arrays starved other tenants

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Three calls a second used 98% of a router's core.

**Cause:** Each took 0.3 s, and was charged 54 ms by its bytes.

**Fix:** Such structure is not stored, and a query is charged its measured time.

**Test:** `tests/api/test_metering.py::test_query_is_charged_for_its_own_tasks_and_not_for_its_waits`
