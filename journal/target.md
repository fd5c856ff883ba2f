# The harder target

The target is a fleet of 60 metros, 36,000 homes and 27,000 requests/s, with 100,000 tenants, one customer with 40% of the load, and 99.5% clean streams through server faults.
This entry has what one machine can tell about it. The machine is a VM with 32 Xeon cores and one disk, and other work ran beside every measurement.

**A metro under a large batch misses 99.5%: it had 96.7% for an hour.** Nothing was lost. The shared parts hold the target's rates, up to [two limits](#the-shared-parts).

## One metro for an hour

```sh
.venv/bin/python scripts/soak scenarios/soak.toml --scale 0.5    # 75 minutes, 12 cores, 10 GB of disk
```

It ran once, on the code of shortly before commit 3f50c837, and is valid by the harness's rules. It had half of a metro, because it used 8.7 of its 12 cores at that size:

- 200 homes with real agents and fake engines, on emulated links. Three routers and three etcd replicas are in three sites 10 ms apart, behind HAProxy. The fake S3 server answers in 20 to 150 ms.
- 142 chat streams/s from 2,000 of 100,000 tenants, with the retries of stock SDKs. Half have an idempotency key.
- 7.5 stored turns/s, 60 s apart on average, and 20 batches with a million lines of 900 tokens. About 230 lines ran each second.

| | Result |
|---|---|
| **Clean chat streams, until 10 s before the last fault** | **96.66% of 503,952.** With that fault, 96.36% |
| The worst 10 s | 46%, while a returning replica copied the database |
| Minutes 24 to 27, in which the store's outage paused the batches | 99.84 to 99.94% |
| Violations | **One of P4:** a keyed stream got its slot after 1.15 s, against a deadline of 0.8 s, 10 s after a replica's restart. None of P1 to P3. 19,632 outcomes were fetched again |
| Stored turns | **86.3% of 26,705 clean,** and 96.9% completed. 183 got `archive_unavailable`. None lacked its context, and 2,000 fetches equalled their streams |
| Batches | 758,532 lines answered and the rest cancelled. Each line has one result, and exactly the answers are billed |
| Bills of 536,859 streams | No duplicate. Four are missing, all within a second of a router's loss ([K130](bugs/K130.md)) |
| **The first new stream after a kill of all replicas** | **11.9 s,** against a goal of 10 s ([K1070](bugs/K1070.md)) |

| Fault | Lost traffic, s | SDK errors |
|---|---|---|
| A router is killed for 20 s | 4.0 | 255 |
| The journal's leader is killed for 30 s | 2.1 | 3 |
| The homes' site is killed for 60 s, with its standby | 3.4 | 432 |
| The object store is down for 5 minutes | 0 | 0 |
| Each router is drained and restarted | 0.2 | 0 |
| Each replica is drained and restarted | 1.3 | 0 |
| Another site is cut off for 60 s | 1.5 | 178 |

The goal is under a second for each. These figures are relative to the unclean share between faults, and end 20 s after a fault's undo. So the site's row lacks most of the worst 10 s, in whose minute 958 requests failed.
A reclaim of 15% of the homes began every 15 minutes. Its cost cannot be told apart from the others'.

| By minute: median, and largest | Minutes 5 to 22 | 28 to 44 | 45 to 59 |
|---|---|---|---|
| The journal's space in use, MB | 252, 260 | 252, 276 | 250, 263 |
| A replica's memory without its mapped file, MB | 630, 830 | 643, 739 | 636, 708 |
| The largest router's memory, MB | 367, 434 | 403, 418 | 447, 485 |
| A process of 20 agents, MB | 148, 163 | 170, 172 | 173, 175 |
| Cores of the routers; of the replicas (medians) | 2.0; 1.6 | 2.0; 1.6 | 2.1; 1.7 |

The journal and the CPU time are flat. Memory is not shown to be: every router restarted in minutes 37 to 40, after which two rose to 340 MB and one stayed between 400 and 485 MB.
That code removed stored turns' copies early above 200 MB, which commit ce2eacb6 has reverted. Today's journal is therefore larger, and its stored turns should be cleaner.

### Why it misses

| Chat at 142 streams/s, without a server's fault | Clean | Commit p99, by interval |
|---|---|---|
| The batches are paused | 99.85% | 46 to 85 ms |
| They run, with all data on a tmpfs (one run of 270 s, 2,000 tenants) | 98.6% | 34 to 147 ms |
| They run, on the shared disk (the median minute of the hour) | About 97% | About 400 ms |

- **A batch costs chat about a point by itself.** In a rehearsal, most late streams had prompts of over 4,000 tokens, and were late by under 80 ms. The routers were at 0.7 of a core.
- **Compactions cost the rest** ([K1073](bugs/K1073.md)). Each rewrote about 135 MB of scattered pages in every replica, and the three share one disk. Separate disks would have a third of that load. That was not run.

The harness's ticker saw no stall above 0.25 s, and about 3 of the 12 cores were idle. Its small writes do not notice a compaction, so a run without stalls can still be bound by the disk.

### After the speed work

`scenarios/soak-short.toml` has the same load and faults in nine minutes. **Neither it nor the hour has run on this code, so the goal is not shown.** These runs are of shorter copies at half size, on 16 cores and the shared disk, which was busy for a third of the time.

| Run, once each | Clean | The unclean streams |
|---|---|---|
| 210 s with a leader's kill, a site's kill and a replica's restart, before [the change for long prompts](flex.md#long-prompts-beside-a-batch) | 98.2% of 27,074 | With the warm-up: 240 long prompts that were late, 170 cut with the site, 94 that waited for commits or got 503 ([K1976](bugs/K1976.md)), and 35 others |
| 85 s without a fault, with that change | 99.72% of 10,348 | 25 long prompts, and 4 other searches |

The faults of the first run cost 0.00, 1.16 and 0.49 s of traffic. A site's kill takes its standby too, so stock SDKs lose their streams.

Two runs measured the harness instead. At a quarter of the size on eight cores, the routers waited for a core for 40% of the time, and 95.6% were clean. With four cores for the replicas and the link emulator, commits took 150 ms at the median.
A third stopped a replica while another was still returning, which takes 11 to 55 s here. That showed [K1975](bugs/K1975.md).

### What failed on the way

| Attempt | Result |
|---|---|
| 100 homes on shared cores, 25 in a process | The agents' processes saturated and missed their panels' answers, and nearly every request got 429. It also showed [K1030](bugs/K1030.md) |
| Lines with answers of 400 tokens, for fewer lines a second | An agent's cost is mostly per token. 240 homes saturated the 12 cores, at 80% clean |
| One label for all lines | The checker compares the runs of a label in pairs, and did not finish. Each line now has its own |
| Engines that send their tokens every 100 ms (`stream_interval_s`) | Kept. For 100 homes they took 0.3 cores instead of 0.6, in single runs with different loads |

## An idle router among 60 metros

`scripts/metros-benchmark idle` runs one real router, with an SQLite journal, among 300 mock routers. Each range is of four alternating runs on crowded cores.
The metro's router has 1,200 emulated homes, and 240 entry routers call its metro.

| | Cores | Links | MB | Every metro is polled after |
|---|---|---|---|---|
| An entry's router that polls every router | 0.087 to 0.104 | 300 | 105 | 4.8 to 7.5 s |
| **With [two of each metro](forwarding.md#two-routers-of-each-metro)** | **0.053 to 0.065** | 120 | 98 | 3.7 to 4.9 s |
| A metro's router that all entry routers poll | 0.095 to 0.124 | 1,630 | 155 | |
| **With two of each metro** | **0.076 to 0.095** | 1,510 | 151 | |

A poll costs each side about 0.2 ms. The entry's router had no other member in its metro and no links for votes, which add up to 36.

## Simulated fleets

**One customer with 40% of the load** (`scripts/metros-benchmark customer`). Twelve metros of 100 homes get 900 requests/s through one entry. Every prompt of that customer opens with the same example, and its conversations have up to three turns.
Each cell has seeds 1 and 2, with about 27,000 streams each. No run had a violation, and no metro served over 8% more of that customer's streams than the mean.

| Clean | The customer | The others |
|---|---|---|
| No keys | 99.97%, 99.98% | 99.94%, 99.96% |
| All keyed | 99.95%, 99.97% | 99.93%, 99.94% |

**Voters** (`scripts/metros-benchmark shared`). 61 metros that started together had up to 57 sets of voters, and one after 19 to 34 s, in four runs.
A key from before that moment keeps the early sets in force for 26 hours ([K980](bugs/K980.md)), so a new fleet still needs its minute.

## A registry of 100,000 tenants

`scripts/operations-benchmark registry` and `new-metro`, with `--keys 400000` and the embedded store, once each on crowded cores:

| | |
|---|---|
| A restarted router is ready; its memory | 6.1 s; 308 MB |
| A new key works on another router of the metro, median | 43 ms |
| In a metro that only polls: median; slowest | 0.36 s; 0.68 s |
| A metro without a cache has read the log. It answers 503 until then, never 401 | 8.8 s |

In the simulated 60 metros, every router had each change at most 1.0 s after its entry was written.

## The shared parts

AWS states at least 5,500 reads and 3,500 writes a second [for each partitioned prefix](https://repost.aws/es/knowledge-center/http-5xx-errors-s3), and 503s while a bucket repartitions. Nothing has run on Amazon S3.
The fake S3 server logs its calls by prefix. The rates below are from that log, in the hour's run and in a fleet run with 33 metros, and from the simulator.
The last column is computed for 600 routers, half of them in entries, 60 metros and 27,000 requests/s.

| Objects | Each second | At the target |
|---|---|---|
| `registry/entries/`, without changes | 1.8 reads for each router, of one absent object | 1,100 reads |
| The same with 3 and 6 changes a second | 6.5 and 9.8 for each router | 3,900 and **5,900 reads** |
| `releases/state`, one object | 1 read for each router with homes (from the source) | 300 reads |
| `claims/homes`, one object | 0.5 reads for each metro | 30 reads. While a fleet starts, 300 reads and 35 contended writes |
| `claims/archive/METRO/` | 1.6 reads, 1.6 listings and 3.2 writes for each metro | 190 reads and listings, 190 writes |
| `log/`, `outcomes/`, `index/` | About 1 write for each metro, and 1.1 KB for each request | 60 writes, 30 MB |
| `batches/`, `ledger/`, `identity` | 0.3 reads and listings, and 0.05 writes, for each router | 200 reads and listings, 30 writes |
| A stored turn whose parent has left the journal | 3.6 reads, in its metro's prefixes | |
| A metro's running batches, at 230 lines/s | 8 reads and 9 writes | |

So the calls follow the number of routers, and hardly the load: about 1,900 reads and 300 writes a second, which fit one partition. Only the registry and `claims/homes` have contended writes.

**The registry's changes are the first limit** ([K1072](bugs/K1072.md)). A reader that found an entry asked for the next 4, and then 16. Asking for 2, 4 and then 16 lowered a router's reads from 14.1 to 9.8 a second at six changes a second.
Doubling all the way gave 9.3, but costs a reader without a cache two more round trips.

`scripts/metros-benchmark calls` loads one real router on three replicas. Each row is one run of 8 s on crowded cores.

| Calls | Needed at the target | Sent a second | p50, p99, ms | The router's cores |
|---|---|---|---|---|
| Votes | 450 for each metro with half of the requests keyed, so 90 for each router | 450 | 22, 42 | 0.18 |
| | | 1,500 | 28, 93 | 0.36 |
| Decisions for one tenant with a limit | 3,600 in each of three entries, if it has 40% of the load | 3,600 | 1.7, 15 | 0.42 |
| | | 7,000 | 75, 497 | 0.55 |

**That tenant's holder was the second limit**, until [K1071](bugs/K1071.md) spread its decisions, because it also serves its own streams.
A journal stores 675 claims a second at the target. `scripts/claims-benchmark --claims-per-s 675` gave a day of them 198 MB, and 0.07 to 0.09% of new keys needed the store.

If every tenant has a limit, each router renews leases with up to 60 coordinators twice a second. That bounds a coordinator at 1,200 calls a second, or about a quarter of its core. This is computed:
the only run, simulated, had 124 routers and 1,427 such tenants, and 404 renewals a second in all.
