# K1277: Damaged totals lifted a spend limit

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After damage to one hour's totals and a restart, a tenant at 160% of its limit got 9 completions, and queries for other hours got 503.

**Cause:** One damaged object kept the meter from loading any totals.

**Fix:** The meter counts every readable range, and refuses only the queries that need the damaged one.

**Test:** `tests/archive/test_meter.py::test_damaged_totals_lower_no_cost`
