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
