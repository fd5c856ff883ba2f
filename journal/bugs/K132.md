# K132: A stream that the system broke was billed

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A forwarded stream whose entering router died, or was cut off, was billed up to in full.

**Cause:** See [K130](K130.md).

**Fix:** See [K130](K130.md).

**Test:** `tests/simulator/test_bills.py::test_forwarded_stream_that_a_partition_breaks_is_free`
