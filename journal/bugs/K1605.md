# K1605: a drained router once exited with `Bad file descriptor`

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Cause:** `ApiServer.stop` read the TCP state of a socket that had been closed without `connection_lost`. [K1667](K1667.md) has the same error at the same step, and found a cause in the listener. The original run was not reproduced.

**Test:** `tests/protocol/test_listener.py::test_connection_that_opens_while_its_listener_closes_is_told_of_its_end`

**Fix:** That of K1667.
