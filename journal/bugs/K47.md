# K47: A router that does not run refuses late

**Issue:** A router that does not run refuses late

**Status:** open, as a [limit](../../README.md#limits) of the design

**Rank:** limit

**Found by:** the project's records

**Why it remains:** A process that gets no CPU sends nothing, and no other process holds its clients' connections. A proxy that held them could lose its CPU in the same way.
What remains in a router's control is to accept no request whose deadline passed during the stall, so it answers `router_stalled`.

**Expected failure:** `tests/simulator/test_refusal_times.py::test_request_is_refused_or_starts_within_800_ms`

**Failed attempts:** None was built; this is an argument, not a measurement.
