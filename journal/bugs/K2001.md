# K2001: Routers probe a slow object store, which slows it further

**Status:** fixed

**Found by:** a run of `scenarios/fleet.toml` on 253 machines

**Symptom:** The start of 315 routers saturated a store of one process. It then answered 340 to 1,300 calls a second for three minutes, and never recovered. Up to a fifth of those calls were probes.
An entry with 60 routers became ready after 80 s. This is a regression: release 0.9.0 has no probes, and made 650 to 860 calls a second to such a store.

**Cause:** `StoreAccessMonitor` writes, reads and deletes an object each second while any member reports a failure. Each router also polls the registry twice a second, which was half of the load. A call that times out is repeated on a new TLS connection.

**Test:** `tests/router/test_store_access.py::test_failure_of_another_router_adds_few_calls` counts the calls. The run on 253 machines was not repeated.

**Failed attempts:** None. The testbed's store has five processes for that fleet.

**Fix:** A router waits 4 s after a probe that has succeeded or timed out, and probes for another router only until that one has yielded its jobs. That is at most 0.75 calls a second for about 10 s, instead of three for the whole outage.

**Cost:** A router can notice the store's loss or return up to 4 s later.
