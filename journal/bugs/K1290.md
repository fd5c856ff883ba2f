# K1290: A cost appeared late in a past bucket

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The costs of a period rose after it had been reported.

**Cause:** The record of a closed stream waits for a possible fetch, and was dated before that wait.

**Fix:** Such a record is dated when it is written.

**Test:** `tests/simulator/test_complete_sums.py::test_closed_stream_is_dated_when_its_record_is_written`
