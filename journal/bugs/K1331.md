# K1331: Slow readers of finished streams were charged to no budget

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** 140 streams of 3.8 MB, each read at 16 KB/s, took a router to 1,126 MiB.

**Cause:** A stream's backlog and its outcome stayed in memory without a charge.

**Fix:** They are charged whenever the router waits for the client. A client beyond its tenant's share is disconnected, and can resume.

**Test:** `tests/api/test_metering.py::test_slow_streams_stay_within_the_memory`

**Cost:** A tenant can have about ten unread answers of 4 MiB at one router.
