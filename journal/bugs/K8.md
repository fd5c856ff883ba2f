# K8: SQLite has one disk

**Issue:** The embedded SQLite journal is lost with its disk

**Workaround:** Use etcd

**Status:** open, as a [limit](../../README.md#limits) of the design

**Rank:** limit

**Found by:** the project's records

**Why it remains:** Data on one disk cannot outlive that disk. The replicated journal is the fix, and the first promise names it.

**Expected failure:** `tests/journal/test_sqlite_faults.py::test_completion_outlasts_a_restart_on_sqlite`

**Failed attempts:** None was built; this is an argument, not a measurement.
