# What each fault costs at the peak load

`scripts/peak-benchmark NAME` runs a scenario of `scenarios/peak`: stock SDKs behind the generated HAProxy, half of the requests keyed, and a journal of its steady size.
**Lost** is `lost_traffic_s`.

## At full size

Each figure is one run with seed 1 on an otherwise idle VM with 32 cores. "First" is commit 07995949. Its second figures, and the last column, come from runs with a probe
that logged each second's refusals, commit lag, loop lag and CPU time. The last column lists every run after the changes below, in order.

| Fault | Goal | First | With the changes |
|---|---|---|---|
| A router is killed; its machine falls silent | 0.1 s; streams end within 3 s | 0.006 s; 2.3 s | Not run |
| Fsyncs of 30 ms | 0.2 s | 0; 0 | 0; 0; 0 |
| Fsyncs of 100 ms | 1 s | 1.35 s, 290 replies of 429, one of them late; 0.79 s | 0.09 s; **4.5 s** and two late refusals, with batches of 10,000; 0.04 s |
| Rolling restart | No cut or refusal, 99.5% in every 10 s | 2.9 s, 924 replies of 429, no cut | 1.5 s with the homes on the journal's disk; 0.15 s, **21 refused, 99.25%**, no cut |
| 3x spike: clean share of the run | A valid run | 77.7% and one late 429; 72.1% and 13. Both invalid, and degraded for 5 s afterwards | 95.7%; 96.3% and **one late start**; **77.8%** and 11 late refusals; **78.7%;** 95.9%. All valid. See [K951](bugs/K951.md) |
| The near site dies | 0.4 s, no SDK error | 0.33 s | **0.83 s, 11 errors; 0.75 s, 1 error; 0.44 s, 2 errors** |
| A distant site falls silent, 18 s after that one's return | The same | 0.12 s | **8.2 s, 1,882 errors; 1.15 s, 4 errors; 0.77 s, 9 errors** |
| The third site falls silent | The same | 0.46 s, 1 error | **0.50 s, 2 errors;** 0.30 s and 0.03 s, none |
| A majority is killed; silent | 0.5 s | Not run | 0.32 s; **0.94 s,** 0.6 s of it in a stall of all routers |
| 40% of the homes lose their link for 4 s | No cut | Not run | 0.09 s, no cut |
| 40% of the homes vanish for 20 s | A valid run | 1.1 to 1.3 s, all invalid | 1.08 s, nearly all the streams on those homes. Their return cost nothing |
| Every link is gray for 12 s | No needless 429 | Not run | 6.7 s, all late but for 4 refusals |

| Cause | Evidence | Change |
|---|---|---|
| Admission and compactions amplified a slow disk | [commit-path.md](commit-path.md#at-full-size) | A lag target of 400 ms, and larger batches |
| A repeat's refusal had no time limit | Its 429 took up to 3 s | [K950](bugs/K950.md). The client now gets 503, but waits as long, and the checker does not time that. `peak-benchmark` counts those after 1.8 s |
| With `leastconn`, a restarted router got every new request until it had its share of connections. Its refusals end at once, so it never did | For 8 s one router was at a full core and refused 180 requests/s, while two were at half | `roundrobin`. One pair of runs, both with stolen CPU time: 13.0 s against 1.5 s |
| Each home saves its list of routers with two fsyncs, and 1,200 shared the replicas' disk | Commits stalled for up to 1 s at a router's start, with etcd nearly idle | The benchmark keeps packed homes' files in memory: 1.5 s to 0.15 s, together with cheaper routers |
| The host's OpenSSL prefers P-384. A handshake cost HAProxy 4.5 ms and the load generator 6 ms, and a spike opens about 2,300 connections | Both were at 3 to 4 cores, and the journal on the same cores collapsed | The load generator offers P-256, which costs a fifth, like the X25519 of stock clients. Its lag fell from 222 to 17 ms |
| A failed router stayed the registrar of its keys for seconds, which got no early grant | Most late streams of a site's loss were keyed | The next router that answers registers them. Late keyed streams in the three events: 159, 108 and 61 before, and 54, 15 and 27 after, in one run each. The simulator shows no difference |

"First" and release 0.8.0 were not run again with P-256 and with the homes' files in memory, so the gains of the spike and of the rolling restart are partly the benchmark's.
In memory, a handshake took a Python server 4.6 ms and its client 5.1 ms with P-384, 0.7 and 1.2 ms with P-256, and 0.5 and 0.9 ms with X25519.

**Wrong guesses.** The first collapse of a valid spike was blamed on etcd's limit of two threads. It has four now, and collapsed again.
HAProxy's threads did not contend: one took 4.5 ms for a handshake, and eight 5.3 ms. Neither session tickets nor certificate verification mattered.
Links between homes and routers keep the host's choice of group, so the 5 ms of [their handshakes](starvation.md#with-1200-links) are mostly P-384's too.

**What remains.**

- `rolling-restart` has three routers, so two carry 150 requests/s each, at 0.7 to 0.99 of a core. That is above the 120 to plan for, and any stall then causes refusals.
- In a spike, the homes take up to 14.9 of their 15 cores, and each router over 0.9. Most refusals follow from the offered 900 requests/s, of which the GPUs serve about 700.
- A killed replica votes again only after 20 s under load, with sites 30 ms apart: 2 s to start, 3 s for its log, 2 s for its scan, 9 s to catch up and compare its data, and 4 s to restart.
  `site-loss` silences the next site after 18 s, so its second event also loses the majority, for 1 to 6 s.
- `long-site-loss` has not run at full size. Simulated at a quarter of the size, it lost 0.51 s, with no cut, SDK error or violation.

## After tracing each miss

These runs follow the changes of [slow-routers.md](slow-routers.md), [sites.md](sites.md#what-a-sites-loss-still-costs), [forwarding.md](forwarding.md#a-journal-that-has-just-stopped) and [standby.md](standby.md#a-machine-with-one-router).
Each real figure is one run at a fifth of the size, on 7 to 14 unpinned cores of a busy machine, with every 40th outcome fetched again. One stream is then 0.017 s, and no router's core is a limit.
The brackets count all unclean streams of the fault's period, because the baseline of so small a run is imprecise. No run had a violation.

| Fault | Goal | Real | Simulated |
|---|---|---|---|
| A router is killed: one of five; the only one of its machine | 0.1 s, no SDK error | 0 s (0); 0 s (6). No error | |
| A router's machine falls silent | Streams end within 3 s | 2.1 s, 43 streams cut | |
| Fsyncs of 30 ms; of 100 ms | 0.2 s; 1 s | 0 s (1); 0.13 s (10). At 0.3 of the size: 0 s (1); 0.18 s (22) | |
| A majority is killed; silent | 0.5 s | 0 s (8); 0.07 s (18) | 0.08 s; 0.23 s |
| 40% of the homes lose their link for 4 s | No cut | 0.11 s (10), no cut | 0.08 s, no cut |
| The three sites | 0.2 s each, 99.5% clean | **0.20, 0.18 and 0.38 s; 99.05%. 0.43, 0.16 and 0.08 s; 99.12%.** On cores that were 79% busy: **1.19, 0.08 and 0 s; 97.47%.** No error | At full size: 0.19, 0.11 and 0.08 s; **99.46%** |
| The near site is silent for 5 minutes | 0.4 s | Not run | **0.72 s,** most of it from the longer path. 99.63% clean, no error |
| A busy metro's journal is down for 24 s | 97% on time | | 99.84, 99.81 and 99.87% of the whole run on three seeds, from 90.9%. No 429 ([K1564](bugs/K1564.md)) |

In the first real `site-loss` run, two thirds of the unclean streams were not caught at a lost site. Most of those had prompts of over 4,000 tokens, for which 80 homes have few GPUs.
In the slowest run, the journal committed nothing for about a second after the near site's kill.
The slow disks' runs do not show the case of a compaction that is running when the disks become slow. With today's [batches of 10,000 keys](compaction.md#stalls-under-a-large-batch), that cost 4.5 s in the first table, so about one such fault in forty still misses its goal.
**At full size, `site-loss` is far worse than any of these runs:** its second fault lost 8.4 and 13.9 s, because the first site's replica was not back yet ([K1970](bugs/K1970.md)). A small journal and the simulator both hide that.
The rolling restart needs its 1,200 links, and so did not run at this size.

## The journal in a spike

[K951](bugs/K951.md) repeated with 240 homes and three routers on 20 cores, once the three replicas were confined to two cores that HAProxy also used.
A probe counted each router's calls to etcd by their caller. Each figure is one run's clean share, on seeds 1 and 2. Without the confinement, seed 1 had 96.0% before the changes.

| | Clean | Most confirmation calls in a second, on seed 1 | Slowest 503 |
|---|---|---|---|
| Before | 89.9 and 74.2%; 91.4% | 1,510 | 4.2 s |
| Stale reads share calls | 87.6%; 79.8% | 2,852 | 3.1 s |
| **And one poll at a time** | **96.3%; 96.0%** | 270 | None was sent |

The stale reads were the first guess, and changed nothing alone. They were kept, because they bound the other kind of call that grew with etcd's delay.

## On 20 cores

These runs had the full load, on too few cores to give each router its own, beside a busy machine. So they overstate every loss. They include the changes above and those of [slow-voters.md](slow-voters.md).

| Fault | Lost | SDK errors |
|---|---|---|
| A majority is killed; silent | 0.34 s; 0.34 s | 0 |
| The near site dies | 1.23 and 1.08 s, most of it after the site's return | 61 and 44 |
| The site that probably had the leader falls silent, before and after the change below | 1.00 s; 0.51 s | 17; 0 |
| The other site falls silent | 0.59 and 0.22 s | 13 and 0 |
| Rolling restart | 6.4 s, with 80 late starts | 226 |

- **After a leader's loss, keyed requests failed for 1 s longer than others.** If the new leader had been the confirming replica, the next one asked was the lost leader, with a timeout that the election had stretched to seconds. Both are now asked at once.
- **Nearly all SDK errors were three 429s from an entry router,** whose loop lagged while 400 homes dialled the returning routers on the same cores. Its window is mostly time spent in the other metro, so a brief lag cuts it below its load.
- **The rolling restart says nothing about the goal.** The homes had 9 cores and used 8.7 on average, so each router's 1,200 handshakes saturated them.

**The duplicate generation** of the earlier run was not kept, so it was reproduced. In 38 simulated site losses, one router died 4 ms after an early grant, before its write had left.
That generation had no record, no reader and no bill, and ran to its end beside the retry's. This is P2's exception for a router that fails. The testbed's checker allows none, and so reports it.
A real `majority-loss` run had a duplicate of another kind, [K1020](bugs/K1020.md).

## At an eighth of the size

Unless a row says otherwise, it is one run on 50 homes and 7 cores, where one stream is 0.03 s. These figures are too good: no limit of a router or of etcd binds at that size.

| Fault | 0.8.0 | Goal | Then |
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

## The spike's first runs

The first six runs on 32 cores were invalid: 67 to 83% clean, hundreds of late starts and refusals, and an idle timer that woke 0.95 s late. That is the kernel's limit for
real-time threads. The testbed's HAProxy had two of them, and at a fifth of the size it already peaked at 0.64 cores, mostly for TLS handshakes. It now has a thread for every four cores.
At a fifth of the size, with one router and so the same load on it, the spike left 95% clean and no violation.
