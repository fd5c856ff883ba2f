# K1321: Waiting batches blocked their tenant's other batches

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** Beside 80 batches of a model without homes, one line for an idle model had not started after 150 s.

**Cause:** Lines that could not start held the tenant's memory.

**Fix:** See [lanes](../batch-lanes.md).

**Test:** `tests/batches/test_progress.py::test_lines_of_an_absent_model_delay_no_other_line_and_no_cancel`
