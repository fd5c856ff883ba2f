# K2102: The standby told a client to resume only once its request had been cancelled

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test

**Symptom:** An entry's only router stayed down. The standby sent `router_draining` after 30 s, and 6 of 6 resumes got `request_cancelled`.

**Cause:** The standby's timeout equalled the time for which a request outlives its reader.

**Fix:** It gives up after 20 s.

**Test:** `tests/router/test_resumption.py::test_client_can_still_resume_when_the_standby_gives_up`

**Cost:** A router that returns after 20 to 30 s no longer saves the streams of stock clients.
