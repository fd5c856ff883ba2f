# Running a metro on one machine

The reference metro is 1,309 processes. The launcher must start them quickly, leave none behind, and
not distort what it measures.

All figures are single runs on a 32-core VM that other jobs were using, so the load beside them
differed from run to run. They show large effects only. Short runs of the reference metro have TUN
links and start the reclaim at second 10.

## Starting and cleaning up

One fork server is the parent of everything. It imports the homes' code once, and it is a child
subreaper that kills all its descendants when its pipe to the launcher closes. Two simpler designs
were rejected without being built: a parent-death signal reaches only direct children, and a signal
handler in the launcher does not run after SIGKILL. Routers and replicas are still new programs, so
that their measured memory is their own.

| Cluster | Cores | Ready after |
|---|---|---|
| 4 homes, 2 routers, etcd | 2 | 4.3 s |
| 40 homes, 2 routers, SQLite (about 23 MB of PSS a home) | 2 | 4.5 s |
| 100 homes, 2 routers, etcd | 32 | 3.2 s |
| 400 homes, 5 routers, etcd, TUN links | 32 | 9 to 16 s |

A port is reserved by a bound socket that does not listen, so parallel tests cannot collide and a
restarted process finds its port free. Ports are below the ephemeral range, because etcd stores its
members' addresses and an outgoing connection could otherwise take one between two runs.

## Wrong guess: a process group for each member is enough

The first run of 100 homes had 165 late replies while the load generator's p99 lag was 2.5 ms, so it
counted as valid. Other jobs were running, but the generator did not suffer from them and the cluster
did. The kernel schedules by session (autogroup): the whole cluster had the weight of one process,
and each load worker had the same.

| Reference metro, 1x, 20 s | Within 800 ms | P4 violations |
|---|---|---|
| One session | 12.4% | 831 |
| A session for each process | 99.6% | 0 |

Since the generator's lag can hide starvation, the report now has each role's CPU and run-queue time,
and a run on a saturated machine is invalid.

## Separate cores

At 2x the run still collapsed, although no router used half a core and the machine was not full.

| Reference metro, 2x | Length | Within 800 ms | Generator lag p99 | Routers' run-queue share | Busy cores |
|---|---|---|---|---|---|
| No affinity | 30 s | 1.3% | 220 ms | not measured | 28.2 |
| No affinity, 10 homes a process | 30 s | 69.0% | 60 ms | not measured | 29.0 |
| Homes on 20 cores, the rest on 12 | 25 s | 95.8% | 50 ms | 28% | 26.9 |
| **Homes on 19, a core for each router, the rest on 8** | 25 s | **98.9%** | **3.6 ms** | 10% | 25.4 |
| The same, with about 9 cores taken by other jobs | 120 s | 42.2% | 75 ms | 40% | 30.2 |

Only the bold run is valid. It used 7.7 cores for agents, 6.7 for engines, 1.2 for watchdogs, 3.6 for
routers, 2.3 for the journal, 1.9 for the generator and 1.7 for links, panels and the launcher. So 2x
fits 32 cores with a process for each home, but only on an otherwise idle machine: affinity does not
keep other programs off those cores.

## Groups of cores

Validity once averaged all cores, so idle cores of the journal hid saturated homes ([K1060](bugs/K1060.md)). It now covers each group, and each process of homes ([K1921](bugs/K1921.md)).
A router's own core is exempt. Routers that would take over a third of the cores share a quarter of them, and that group is checked.

Packed homes had 15 of 32 cores and were 85 to 100% busy in a spike, while the 12 others were half idle. They now get two thirds of the cores that are not the routers'.
Each row is one valid run with 10 homes a process. On 32 cores, unrelated jobs at idle priority added about 3 busy cores to the homes' group.

| Load | Homes, routers, cores | Peak of the homes' cores | Peak of the others |
|---|---|---|---|
| 3x | 80, 1, 8 | 3.1 of 4 | 1.6 of 3 |
| 10x with SDK retries | 80, 1, 8 | 3.4 of 4 | 1.9 of 3 |
| 3x (`many-tenants`), two runs | 400, 5, 32 | 16.0 and 15.9 of 18 | 6.6 of 9 |
| 1.9x (the first 120 s of `realistic.toml`) | 400, 5, 32 | 15.4 of 18 | 6.3 of 9 |
| 10x with SDK retries | 400, 5, 32 | 16.2 of 18 | 8.4 of 9 |

The aim was to halve the homes' CPU time. [The agent](node-agent.md#tokens-in-batches) gained 15%, and the rest is unchanged:

| Part, at 3x | Cores | What stands in the way |
|---|---|---|
| Fake engines | 5.3 | The write of each token to its socket is 44% of the profile, and the timer of each decode step is most of the rest. `stream_interval_s` removes both, but changes what an agent sees |
| Delay lines and launcher | 1.5 | A longer tick [adds delay to every link](link-emulation.md#shards-and-tick), and these cores are not the limit |
| Load generator | 1.3 | It parses and checks each chunk. Not attempted, for the same reason |

Huge pages gained nothing in engines or agents. Neither did larger processes: a request cost an agent 12.7 ms with 10 homes a process, 12.9 ms with 20 and 14.0 ms with 40, in single runs.

## Packing homes

Ten homes a process lowered the homes' CPU from 18.2 to 12.9 cores in the first two rows above, and
the start-up from 8.8 to 6.0 s. It is off by default because a shared process cannot be signalled for
one home, so packed homes have no watchdog. Turn it on when the homes do not fit the machine.

## 150 routers on the same 400 homes did not fit

That is 60,000 TLS links.

| Attempt | Result |
|---|---|
| Every home dials every router at once | 54,404 dial timeouts, and no journal leader after 6 minutes |
| At most 8 dials a home, in random order, after the journal is ready (kept) | 17 dial timeouts, but every router lost the journal and none regained it in 80 s |
| Also paced agent starts, and a longer etcd try timeout after a failed batch | No better; both were removed |
| Also packed homes, 6 cores reserved for etcd, and link probes every 3 s | No better |
| 150 routers and 40 homes, with the paced starts and the longer timeout | Ready in 28 s; routers used about 8.5 cores and etcd 4.5 at 5 requests/s |

The link probes were the wrong suspect: most of the cost was there with a tenth of the links, in each
router's periodic calls to the journal. These runs precede the bound on the etcd client's retries
and were not repeated with it.
