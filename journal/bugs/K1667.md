# K1667: A router crashed while it stopped

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run load test with random faults

**Symptom:** After SIGINT, closing a connection raised `EBADF`, so the remaining ones were not closed in order.

**Cause:** The listener cancelled the setup of a new connection. uvloop then closes the socket without calling `connection_lost`. That was inferred from the traceback, and reproduced in the test.

**Fix:** Only a TLS handshake is cancelled.

**Test:** `tests/protocol/test_listener.py::test_connection_that_opens_while_its_listener_closes_is_told_of_its_end`
