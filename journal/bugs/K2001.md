# K2001: Routers probe a slow object store, which slows it further

**Issue:** While one router's calls to the object store time out, every router of its metro adds three calls a second

**Workaround:** Use an S3 service that answers at least ten calls a second for each router

**Status:** open

**Rank:** 3

**Found by:** a run of `scenarios/fleet.toml` on 253 machines

**Symptom:** The start of 315 routers saturated a store of one process. It then answered 340 to 1,300 calls a second for three minutes, and never recovered. Up to a fifth of those calls were probes.
An entry with 60 routers became ready after 80 s. This is a regression: release 0.9.0 has no probes, and made 650 to 860 calls a second to such a store.

**Cause:** `StoreAccessMonitor` writes, reads and deletes an object each second while any member reports a failure. Each router also polls the registry twice a second, which was half of the load. A call that times out is repeated on a new TLS connection.

**Test:** None. The simulator's store has no limit on its rate.

**Failed attempts:** None. The testbed's store now has five processes for that fleet.
