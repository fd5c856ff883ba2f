# K9: A call without a stream was billed although it got no answer

**Status:** fixed

**Found by:** the project's records, and an independent model-run test

**Symptom:** Its router died, or answered 503, during the commit of the outcome.

**Cause:** See [K130](K130.md).

**Fix:** See [K130](K130.md).

**Test:** `tests/simulator/test_bills.py::test_call_that_breaks_during_the_commit_of_its_outcome_is_free`
