# What each fault costs at the peak load

`scripts/peak-benchmark NAME` runs a scenario of `scenarios/peak`: stock SDKs behind the generated HAProxy, half of the requests keyed, and a journal of its steady size.
**Lost** is `lost_traffic_s`. Unless a row says otherwise, it is one run on real processes at an eighth of the size (50 homes, 7 cores), where one stream is 0.03 s.

| Fault | 0.8.0 | Goal | Now |
|---|---|---|---|
| Every fsync takes 100 ms for 10 s; 30 ms | 7.6 to 8.9 s; 0.65 s | 1 s; 0.2 s | 0.08 s; 0 |
| A site dies, or a distant one falls silent, for 12 s | 3.3 to 3.7 s, 235 SDK errors | 0.4 s, no error | 0.39 s; 0.10 and 0.26 s. No cut, no error |
| The near site is silent for 5 minutes | | The same | **1.3 s,** 0.5 s of it at the start. No cut, no error. See [sites.md](sites.md) |
| A majority is lost for 10 s, with forwarding | 2.4 s | 0.5 s | 0.32 s killed, 0.45 s silent |
| A router is killed | 0.67 s | 0.1 s | 0.03 s, and at most 0.01 s in three kills at a quarter of the size. No cut. See [standby.md](standby.md) |
| A router's machine falls silent | Streams hang | They end within 3 s | They fail after 2.1 s. Behind an entry they resume within 2.8 s |
| Rolling restart, 1,200 links a router | 56 to 64% clean after each start | 99.5% in every 10 s | 100% after the start of one router at 60 requests/s: see [starvation.md](starvation.md). `rolling-restart.toml` has not run at full size |
| 40% of the homes lose their link for 4 s | | No cut | 0.05 s, no cut. The longest pause is 8.4 s |
| 40% of the homes vanish for 20 s, 400 homes | 3.8 s, on too few cores | | 1.06 to 1.28 s in three runs, mostly the streams on those homes |

## The measure

A cut counts at the moment its stream fell silent, and any other defect at its arrival. The baseline was first the unclean share outside all events.
Three stalls of a shared disk then raised it so far that 89 cut streams counted as no loss. It now leaves out seconds with outlying counts.

An hour of load would make each run an hour long. A journal's size is steady after ten minutes, so the benchmark writes inert values of that number and size.
They weigh on etcd's snapshots and restarts, but give the archiver and the claims' sweep no work.

## HAProxy

It had no TCP keep-alive, so a silent machine's streams waited for the client's own timeout. `tcp-ut 2s` with keep-alives ends them. It also ends a connection whose
router accepts no byte of a body for 2 s, so an endpoint that takes large uploads must keep reading.

Checks every 200 ms, with a timeout of 300 ms, could have flapped in an overload. With three routers and a busy loop on one core, at 380 requests/s, they refused 290 requests and none failed a check.

## The spike at full size

The first six runs on 32 cores were invalid: 67 to 83% clean, hundreds of late starts and refusals, and an idle timer that woke 0.95 s late. That is the kernel's limit for
real-time threads. The testbed's HAProxy had two of them, and at a fifth of the size it already peaked at 0.64 cores, mostly for TLS handshakes. It now has a thread for every four cores.
At a fifth of the size, with one router and so the same load on it, the spike left 95% clean and no violation.
