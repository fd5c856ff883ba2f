# K900: A batch that was cancelled during its validation had no results

**Severity:** wrong answer

**Issue:** The batch ended `cancelled` with no error file, although each line must have one result

**Workaround:** None needed

**Status:** fixed before any release. A validation now finishes, also after a cancel or the expiry.

**Found by:** an independent model-run test

**Cause:** The cancel stopped the validation, which is what finds the lines.

**Test:** `tests/batches/test_run.py`, and `test_cancel_during_validation_gives_each_line_a_result`.
