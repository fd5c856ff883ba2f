# K42: Some machines must be trusted

**Status:** a limit, not fixed

See [K36](K36.md).
