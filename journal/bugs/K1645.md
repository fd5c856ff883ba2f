# K1645: Each of a router's first writes checked the bucket's versioning

**Status:** fixed

**Found by:** a load test, before the release

**Symptom:** On an overloaded machine, six routers that started on an empty store could not use it for 90 s. The store's log had about 96 such checks for each attempt of a router.

**Cause:** The first use of a store makes 96 writes at once, and each ran its own check before any had an answer.

**Fix:** Concurrent writes share one check. That seed then passed at half the request rate on a calmer machine, so the load may have had a part too.

**Test:** `tests/objects/test_s3_faults.py::test_first_writes_share_one_check_of_versioning`
