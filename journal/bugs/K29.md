# K29: A router that does not run refuses late

**Status:** open, as a [limit](../../README.md#limits) of the design

**Found by:** the project's records

**Why it remains:** A process that gets no CPU sends nothing, and no other process holds its clients' connections. What remains in its control is to accept
no request whose deadline passed during the stall, so it answers `router_stalled`.

**Failed attempts:** None was built; this is an argument, not a measurement.
