# K1661: Usage was a partial sum after the removal of a metro

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run review of release 0.9.0

**Symptom:** The usage and costs APIs gave 200 without the removed metro's usage.

**Cause:** A query asked only the configured metros.

**Fix:** Each metro stores which metros it has had. A query for a period in which a removed one had usage gets 400 `usage_incomplete`.

**Test:** `tests/simulator/test_complete_sums.py::test_costs_are_refused_without_a_removed_metro_that_had_usage`
