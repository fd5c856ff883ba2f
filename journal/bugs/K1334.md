# K1334: Listing API keys starved other tenants

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With 450 keys, 32 connections used 96% of a router's core.

**Cause:** Each call rendered every key before it cut the page, and was charged a twentieth of its time.

**Fix:** Only the page is rendered, and a query is charged its measured time.

**Test:** `tests/api/test_metering.py::test_query_is_charged_for_its_own_tasks_and_not_for_its_waits`
