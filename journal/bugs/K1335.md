# K1335: Token counts locked out their tenant's requests

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After 15 s of counts, an idle fleet refused the tenant for 47 s.

**Cause:** A count charged the budget of creations without checking it, and the debt had no bound.

**Fix:** A count is charged to the budget of queries, which wait. A debt lasts at most 3 s.

**Test:** `tests/api/test_metering.py::test_debt_is_capped_and_heavy_tenants_share_one_budget`
