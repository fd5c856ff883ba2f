# K133: Streams that a journal outage ended were billed in full

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The reader was counted before the commit, and failed 30 s later while that was retried.

**Cause:** See [K130](K130.md).

**Fix:** See [K130](K130.md).

**Test:** `tests/simulator/test_bills.py::test_stream_that_a_journal_outage_ends_with_an_error_is_free`
