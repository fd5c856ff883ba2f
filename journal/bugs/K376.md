# K376: A forwarded request that may be running got `router_stalled`

**Status:** fixed

**Found by:** the fault simulator, seed 1776 at ebd0dde

**Symptom:** A router that had just resumed from a pause refused a request itself and sent it to a second metro, which started it and fell silent. The client got `router_stalled`, which says that nothing ran.

**Cause:** The 503 of one try replaced that of another, whichever of the two may have run the request.

**Fix:** A try that may have run the request decides the reply.

**Test:** `tests/simulator/test_forwarded_refusals.py::test_local_stall_does_not_hide_that_another_metro_may_run_the_request`

**Cost:** None.

**Failed attempts:** None.
