# K36: A home of 0.6.0 accepts a revoked router

**Severity:** limit

**Issue:** A home of 0.6.0 accepts a revoked router

**Status:** open, as a [limit](../../README.md#limits) of the design

**Found by:** the project's records

**Why it remains:** An agent of 0.6.0 has no code for a trust list, and no design of a later release changes the code that it runs. Its upgrade is the fix.

**Expected failure:** `tests/known_issues/test_design_limits.py::test_home_refuses_a_revoked_router`, with the real code of 0.6.0.

**Failed attempts:** None was built; this is an argument, not a measurement.
