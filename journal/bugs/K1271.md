# K1271: The kill of a router lost the pay for tokens

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 201 output tokens were billed, and none was paid.

**Cause:** The archiver's router kept the pay in memory for up to 30 s.

**Fix:** The archiver writes the pay of each log entry before its position passes that entry. See [late-bills-and-pay.md](../late-bills-and-pay.md).

**Test:** `tests/archive/test_archiver.py::test_archiver_that_dies_at_any_step_loses_and_repeats_no_payment`

**Cost:** One more object for each log entry that has pay.
