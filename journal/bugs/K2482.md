# K2482: Batches are slower than in release 0.9.0

**Status:** open

**Rank:** 3

**Issue:** On five cores, a batch finishes about 15% fewer lines a second than in release 0.9.0

**Found by:** `scripts/batch-benchmark`

**Cause:** Not found. The routers use 12% more CPU time, and [a simulated profile](../batch-lanes.md) spreads their further calls over many modules. The limit on queued lines of [K1073](K1073.md) may add to it, which was not measured.

**Test:** None, because the simulator does not show it, and the suite has no speed goals.

**Failed attempts:** None.
