# K229: The router's log held every canary

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The line `registry changed` had each canary's prompt and answers.

**Cause:** It logged the whole change.

**Fix:** It logs the number of canaries instead.

**Test:** `tests/operations/test_model_changes.py::test_log_of_a_change_holds_no_canary`

**Cost:** None.

**Failed attempts:** None.
