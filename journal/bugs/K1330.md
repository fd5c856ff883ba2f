# K1330: Unread lists were charged to no budget

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** 314 unread lists of 4.7 MiB took a router beyond 1 GiB in 10 s.

**Cause:** Each route had to charge its own reply, and those of files and batches did not.

**Fix:** Every reply is charged where it is sent. A `GET` beyond the tenant's share gets 429.

**Test:** `tests/api/test_metering.py::test_unread_replies_of_any_route_stay_within_the_memory`
