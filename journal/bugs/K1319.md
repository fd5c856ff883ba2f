# K1319: A cancel waited for the tenant's other batches

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** With 61 unfinished batches, one was `cancelling` for over 120 s.

**Cause:** Rejecting lines needed the memory that waiting lines held.

**Fix:** Rejection has its own slots. See [lanes](../batch-lanes.md).

**Test:** `tests/batches/test_progress.py::test_lines_of_an_absent_model_delay_no_other_line_and_no_cancel`
