# K1904: One tenant's flood refuses another's retries

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K1404](K1404.md). No release had it.

**Symptom:** Beside a flood on 48 slots, a tenant with 10 slots had all 12 first attempts served, and all 12 retries refused.

**Cause:** The rule for the retries of many small tenants compared each tenant with the refused ones, even if only one was refused.

**Fix:** It applies only while six tenants have been refused within a second.

**Test:** `tests/router/test_admission.py::test_only_the_refusals_of_many_tenants_exclude_a_retry`
