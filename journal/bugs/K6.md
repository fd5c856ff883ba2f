# K6: A restore loses the writes after its backup

**Severity:** limit

**Issue:** A restore loses the requests accepted since its backup

**Workaround:** Use `force-recovery` while one disk is left

**Status:** open, as a [limit](../../README.md#limits) of the design

**Found by:** the project's records

**Why it remains:** A restore is for the loss of every replica's disk. The later writes were on those disks only. With one disk left, `force-recovery` keeps what it holds.
A synchronous copy outside the metro would be one more replica, and its loss would have the same effect.

**Expected failure:** `tests/known_issues/test_design_limits.py::test_completion_outlasts_a_restore`

**Failed attempts:** None was built; this is an argument, not a measurement.
