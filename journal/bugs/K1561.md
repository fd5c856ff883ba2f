# K1561: Ordinary faults cut calls at the peak load

**Status:** open

**Rank:** 2

**Issue:** At the peak load, a router's kill can give stock SDKs errors despite the standby, and a replica's copy can stall commits

**Found by:** a model-run review of the records of 0.9.0

**Cause:** Not traced. In an hour of `soak.toml`, a router's kill gave 255 SDK errors and 4.0 s of lost traffic.

**Test:** None. It has shown only under a whole metro's load.

**Failed attempts:** None.
