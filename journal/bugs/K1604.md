# K1604: a recovery that loses no write fails running requests

**Status:** open

**Rank:** 2

**Issue:** A forced recovery fails every running request and drops `store: false` text, also if it has lost no write

**Workaround:** Send the request again after `request_lost`

**Found by:** an independent model-run test of release 0.9.0

**Cause:** A router knows only its own commits. A request that the recovered journal holds as unfinished may have finished or moved in another router's lost commits, so it must not generate again. Two recoveries failed 18 requests, of which most had been acknowledged 1 to 5 s earlier.

**Test:** `tests/simulator/test_recovery_limits.py::test_running_request_outlasts_a_recovery_that_loses_no_write`

**Failed attempts:** A prototype resumed the requests if every router with a session in the recovered journal had seen no later commit. The expected failure then passed.
But a router can start within the lost commits. In the simulator, one did so, adopted a paused router's request, completed it and died. The survivors saw exactly what they see without a loss, and the prototype generated the answer a second time.
So no survivor can show that nothing was lost. The same router can have delivered a `store: false` text.
