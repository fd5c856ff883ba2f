# K47: A router that does not run refuses late

**Status:** a limit, not fixed

See [K29](K29.md).
