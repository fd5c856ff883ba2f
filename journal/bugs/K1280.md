# K1280: A damaged log entry gave partial costs

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The costs API gave 200 with two thirds of the costs.

**Cause:** The meter skipped a damaged entry without recording that.

**Fix:** A query whose period may include such an entry gets 503.

**Test:** `tests/archive/test_meter.py::test_query_that_may_lack_a_damaged_entry_fails`
