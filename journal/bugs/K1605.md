# K1605: a drained router once exited with `Bad file descriptor`

**Status:** open

**Rank:** 3

**Issue:** A router that was cut off from its journal once logged `Bad file descriptor` as it exited

**Found by:** an independent model-run test of release 0.9.0

**Cause:** Unknown. `ApiServer.stop` read the TCP state of a socket that had been closed without `connection_lost`. 56 directed stops did not repeat it.

**Test:** None. It has not been reproduced.

**Failed attempts:** None.
