# K15: Audits miss some cheating

**Status:** a limit, not fixed

See [K14](K14.md).
