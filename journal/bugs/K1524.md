# K1524: a pinned tenant got 429 for a prompt that only a neighbour's context seemed to fit

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** In an idle fleet, 10 of 10 calls were refused, although the prompt fitted the tenant's own metro.

**Cause:** Without a required capability, admission used the largest context of all linked homes, also of those that the tenant may not use.

**Fix:** It uses only the metro's own homes for such a tenant.

**Test:** `tests/simulator/test_contexts.py::test_flex_work_is_refused_if_only_a_neighbours_home_has_its_context` covers the same rule for flex work.
