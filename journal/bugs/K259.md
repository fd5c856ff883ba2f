# K259: One tenant's adopted backlog takes all of a router's flex memory

**Status:** open

**Found by:** an independent model-run test

**Symptom:** A tenant had its limit of 10,240 flex requests at each of two routers. After a planned restart of one, the other held all of them and
refused every other tenant's flex requests. One tenant should get at most half of the limit.

**Cause:** `AdmissionControl.adopt_request` adds to `flex_memory` without a check, so `SharedBudget.free_amount` falls to 0 or below.

**Test:** `tests/known_issues/test_core_finds.py::test_adopted_flex_backlog_leaves_memory_for_other_tenants`
