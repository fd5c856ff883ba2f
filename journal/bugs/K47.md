# K47: A router that does not run refuses late

**Status:** open, as a [limit](../../README.md#limits) of the design

See [K29](K29.md).
