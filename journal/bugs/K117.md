# K117: A router with late journal replies kept its requests and finished none

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Its heartbeats committed, so nobody fenced it, but it gave up every reply after 1 s.

**Cause:** See [K26](K26.md).

**Fix:** See [K26](K26.md). The router now makes progress at the pace of its replies. Its heartbeat is sent again every 0.5 s while it waits, so it is
not fenced in a loop either.

**Test:** `tests/simulator/test_slow_journal.py` sweeps the latency from 2 ms to 5 s, for one router and for all, with and without a router's death.

**Cost:** None measured.

**Failed attempts:** None.
