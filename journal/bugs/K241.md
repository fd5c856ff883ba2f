# K241: SIGHUP ended a router that was starting

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A reload 0.3 s after the start ended the router.

**Cause:** Its handler was installed only after the listeners had started.

**Fix:** The command blocks SIGHUP before it imports the router, and unblocks it once the handler exists, so the reload then happens. The
interpreter's own start, some tens of milliseconds, remains unprotected.

**Test:** `tests/operations/test_deployment.py::test_sighup_does_not_end_a_starting_router`

**Cost:** None measured.

**Failed attempts:** None.
