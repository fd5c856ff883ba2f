# K15: Audits miss some cheating

**Status:** open, as a [limit](../../README.md#limits) of the design

See [K14](K14.md).
