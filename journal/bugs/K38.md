# K38: Some machines must be trusted

**Status:** open, as a [limit](../../README.md#limits) of the design

See [K36](K36.md).
