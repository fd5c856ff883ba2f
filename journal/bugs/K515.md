# K515: A long call moved the Python client to a hung router

**Status:** fixed

**Found by:** an independent model-run test. The probe of non-streaming calls, which a fix added after 0.7.0, caused it.

**Symptom:** An answer of 18 s without a stream moved the client from its healthy router to a paused one. That call and later ones timed out.

**Cause:** Each 15 s of silence counted as the router's failure, although such a call has no keep-alives.

**Fix:** The first probe goes to the silent router, with a timeout of 2 s. Only its failure selects the next router.

**Test:** `tests/api/test_http_clients.py::test_long_call_leaves_its_router_only_if_the_probe_fails`

**Cost:** Such a call leaves a hung router after 17 s instead of 15 s.

**Failed attempts:** None.
