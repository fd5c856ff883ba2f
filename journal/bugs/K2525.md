# K2525: The cleaner of files blocked the embedded object store

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test. The fix of [K2231](K2231.md) caused it.

**Symptom:** A minute after one tenant had deleted 600 files, another's new conversations took up to 5 s with fsyncs of 10 ms, and some got 503. In release 0.9.0 they took 0.14 s.

**Cause:** The cleaner kept 192 calls open, as S3's round trips need. The embedded store has one writer, so every other write waited for all of them. The erasure of outcomes kept 96 open.

**Fix:** With that store they keep 3 and 16 open, which is enough to occupy its writer.

**Test:** `tests/archive/test_erasure.py::test_jobs_queue_few_deletes_ahead_of_the_embedded_stores_writes`

**Cost:** While clients saturate the writer, the jobs get a smaller share of it.
