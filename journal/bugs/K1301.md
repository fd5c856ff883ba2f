# K1301: `usage totals --by project` merged tenants

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** One unnamed row had the default projects of all tenants.

**Cause:** A default project has an empty ID in the records.

**Fix:** Each has a row with the ID that its tenant sees.

**Test:** `tests/billing/test_usage.py::test_report_keeps_default_projects_apart`
