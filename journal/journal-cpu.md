# The replicas' CPU time for a stream

## Problem

etcd and its supervisors took 8.5 ms of each stream in the reference metro, which was more than the routers. The goal was 2 ms.

## What a stream needs

| Step | Conditions | Puts | Deletes | Reads |
|---|---|---|---|---|
| Creation | 3 | Record, work | | |
| Outcome | 2 | Outcome, bill, queue entry | Record, work | |
| Delivery | | A share of one batch | | |
| Archiving | | | Bill, queue entry, and later the outcome | Queue entry, bill, early delivery, outcome |

An outcome is written once. These operations cost the three replicas about 0.9 ms. A Raft entry costs them about 2 ms whatever it holds, so at 300 requests/s the entries matter more than the keys.
Five routers that each send a batch every 75 ms and a heartbeat every 0.3 s make 0.28 entries a request.

## Each change's gain

`scripts/journal-benchmark load` at 300 unkeyed requests/s from five routers. Each pair ran side by side, once, on three busy cores each, and gave a figure every 20 s.

| Change | etcd, ms a request | Raft entries a request | Kept |
|---|---|---|---|
| [gRPC](grpc.md) | 4.3-4.7 to 2.6-2.8 | 0.62 | Yes |
| [Pipeline and leader](commit-path.md) | No change | 0.62 | Yes |
| Deliveries and maintenance reads wait up to 0.1 s for another batch | 2.75 to 2.15 | 0.33 | Yes |
| The database's commit each second, and a compaction every 30 s | No change on a small store. Each read copies the buffer of uncommitted writes, which became 6% | 0.33 | For slow disks |
| `GOMAXPROCS=2 GOGC=200`, against 16 and 100 | 2.0-2.3 to 1.8-2.1, and 450 MB instead of 350 | | No. At 3,000 requests/s the heap is gigabytes, and a replica needs its cores |
| `GOMAXPROCS=1 GOGC=400` | 1.8, but a creation's p99 doubled | | No |

With keys on half of the requests, each keyed creation started a batch and a confirmation, because its grant waits for the commit. It now waits for a third of the time that its grant may wait.
That change also let an unkeyed creation wait for half of its prefill instead of a quarter. It had no measurement of its own, exposed [K661](bugs/K661.md) and [K82](bugs/K82.md) in four simulator tests, and was undone.
In `hearthline bench` with one router at 60 requests/s, that took etcd from 6.5 to 5.6 ms (one pair of runs). The mean first token rose by 11 ms, and five seeds in the simulator were 99.91 to 99.96% clean, against 99.88 to 99.94%.

Not built: the bill inside the queue's entry would save two of ten writes, or about 0.15 ms. A delivery that is read before its outcome's entry could then not tell an open bill from a closed one.

## The highest rate

The goal is 3,000 requests/s for ten minutes, with three replicas on six cores. One run reached that rate for a minute, at 1.1 to 1.4 ms a request, with a p99 of 1 s and an archive that fell 24 s behind.
Two members then lagged by 200,000 keys, and did not recover. That run's generator refused nothing during the outage, which routers do. Three causes were removed afterwards:

| Cause | Change |
|---|---|
| Each read of the queue visited over 100,000 deleted keys, in the apply loop | It starts near the archiver's position |
| etcd formats each transaction that took over 100 ms for a warning, even at a log level that drops it. Two members counted about 4,000 slow ones | Its threshold is an hour. This is from our knowledge of etcd, and has no measurement of its own |
| A tenant's writes beyond the shared queue went 16 to a batch | Only reads have that limit. At 1,100 requests/s on two saturated cores, p99 after a stall was 1.0 to 1.2 s instead of 4 to 12 s |

A second run then committed 3,000 requests/s for all of its 195 s, with a p99 of 0.1 to 1.4 s. The archiver fell 82 s behind, so it managed about 1,700 a second, and is now the limit.
It shares its process with 300 requests/s, and its transactions are sequential.

In the two-core runs the stall began with the first scan of the database, which the three supervisors start at about the same time.
Over half of etcd's time is then in its one apply loop. A fifth of that is reads, most of them the archiver's, which all three replicas execute. 
## Bulk reads

A read went through the Raft log, so all three replicas ran it, and applied no write meanwhile. Now an empty transaction in the shared batch is the barrier, and one replica reads its own data at that revision.
A second replica confirms the result as before, and any failure sends the read through the log. A caller that already has a recent result passes it as `as_of`, and needs no barrier.

The first version had a flag that meant "as of this client's latest commit". An archiver that uploads another archiver's entry would then have missed its newest outcomes, and written them as zeros. We saw that before any run.

## The archiver at 3,000 a second

Local reads alone left it at 1,600 requests/s. Timing its steps showed that it planned 2,800 a second: a page of 2,000 keys ended inside a second, whose deliveries sort apart from its outcomes, so most requests were planned twice.

| Each row adds to the previous; one run each, with an object store without delay | Planning, s of every 20 s | Archive behind after 120 s |
|---|---|---|
| Local reads | 10 | 56 s, and growing by half a second each second |
| Pages of whole seconds and up to 5,000 requests; up to four reads at once, without a barrier, in a queue apart from the deletes | 5 | 14 s, and level |

Not built: planning one entry while the previous one is applied. The next plan depends on the bills that the previous entry changes, and the archiver is now idle for a fifth of the time.

The run of ten minutes failed. It had an object store of 20 to 150 ms and the timer slack below, and shared its machine and disk with three other benchmarks, while the hypervisor withheld 3% of the CPU time.
It committed 2,300 to 3,000 requests/s with a p99 of 2 to 64 s, and the archive fell 191 s behind. We do not know each difference's share. Its damaged objects were the benchmark's own: each client has a separate store, and a second one stepped in.

## Keys on half of the requests

`realistic.toml` cost three times as much as the unkeyed benchmark. On eight cores, five routers made these calls a second:

| Class | Calls | Cost of one, in etcd |
|---|---|---|
| Raft entries, each with three fsyncs: shared batches, heartbeats, bulk | 115, 17, 6 | About 2.7 ms |
| Confirmations: nearly every batch has a claim | 125 | About 1 ms |
| Stale reads of keys | 150 | About 1 ms |

The costs are derived from a profile, in which the apply loop was only a quarter. The rest was the HTTP/2 server, garbage collection and Go's scheduler, whose wake-ups cost more the more idle cores there are.

| Change | Measured on | etcd, or the replicas | Kept |
|---|---|---|---|
| `GOGC=400` | Eight cores, one run | 4.24 to 4.11 ms | As 200, because the heap is gigabytes at high rates |
| And `GOMAXPROCS=2` | The same | 3.79 ms | As 4, which was not measured. A spike collapsed once with 2, but then also with 4 ([K951](bugs/K951.md)) |
| And a database commit every 200 ms | The same | 3.73 ms | No. Slow disks need the second |
| `GOMAXPROCS=2 GOGC=300`, with local reads | `realistic.toml` for 50 s on 32 idle cores, one run | 6.42 to 4.92 ms | As 4 and 200 |
| `GOMAXPROCS=1` instead | The same | 4.02 ms, with the same first tokens | No. Stored turns at 300/s would nearly fill the leader's one core |
| A timer slack of 2 ms | Eight cores, changed every 5 s in one run, five rounds | 0.88 to 0.77 cores. With 0.5 ms, 0.83. For Go's monitor thread alone, no gain | Yes. Its cost at 3,000 requests/s was not isolated |
| A heartbeat ends the next shared batch, if that is small and quick | | Up to 16 entries and 16 confirmations a second. Not timed alone | Yes |

All together, with two threads, alternating on the 32 cores: etcd took 6.42, 6.00 and 6.31 ms before, and 3.69 and 3.85 ms after. The supervisors took 0.53 to 0.57 ms, and then 0.49 and 0.53. The median first token was 261 to 263 ms, and then 259 and 262.

The aim of 3 ms is missed by 1.3. A keyed grant waits for its commit, so keyed requests alone start about 22 batches a second in each router, and fewer batches would delay their first tokens.

| Rejected on paper | Estimated gain | Why not |
|---|---|---|
| Grant a new key at once, and commit it behind the prefill | 0.6 ms | Each router's death would leave generations without a record beside their retries. Today that needs a slow journal too |
| No stale read while commits are quick | 0.6 ms | A crash during the lookup of an archived key would leave a record that an adopter runs |
| The stale read in place of the confirmation | 0.4 ms | It weakens the rule that two replicas agree on a claim |
| Stale reads in batches of 10 ms | 0.15 ms | It delays the searches that end sooner |

## Idle

A replica with its supervisor and without routers takes 0.047 cores in one run and 0.06 in another, against a goal of 0.05. The supervisors' exchange no longer uses aiohttp's client, and a comparison starts no `etcdctl`.
Raft heartbeats every 40 ms instead of 25 save 0.004 cores, which is not worth a change to elections. The rest is the five ticks a second, on which the recovery rules depend.
With two threads and the timer slack, three intervals of 20 s gave 0.059, 0.054 and 0.050 cores, beside another benchmark. So the goal is still only touched.

## The whole metro, with gRPC alone

`hearthline bench scenarios/realistic.toml --seed 9402 --homes-per-process 25`, alternating on an idle 32-core machine. Commit 4f0233db has gRPC and 100 ms chunks, but neither overlapping batches nor delayed deliveries.

| | 0.8.0 | 4f0233db |
|---|---|---|
| etcd and supervisors, ms a request | 13.96, 13.51, 13.97 | 8.40, 7.91, 7.90 |
| Routers, ms a request | 6.68, 5.51, 5.92 | 6.95, 6.43, 6.49 |
| Agents, CPU seconds | 689, 559, 585 | 690, 651, 653 |
| Clean, % | 99.86, 99.87, 99.89 | 99.87, 99.89, 99.88 |

The hypervisor withheld cores during the first run of 0.8.0.

## The load benchmark

`scripts/journal-benchmark load` runs the routers' journal code, with its archiving, against three replicas. Its requests have no key.

| Load | etcd | Supervisors | Raft entries |
|---|---|---|---|
| No router | 0.027 cores each | 0.027 cores each | 3 a second |
| 3,000 requests/s from ten routers | 0.8 to 1.0 ms a request, for all three | 0.05 ms | 0.07 a request |

The second row had three replicas on six cores, lasted 140 s and had an object store without delay. The archive stayed 14 s behind, and a commit's p99 was 0.1 to 1.3 s.
**That rate has not been sustained for ten minutes.** With a store of 20 to 150 ms, and beside other benchmarks on the same disk, it fell to 2,700 a second and the archive 190 s behind.

In `scenarios/realistic.toml`, with keys on half of 300 requests/s, etcd takes 3.7 to 3.9 ms a request and the supervisors 0.5 ms, on an idle machine of 32 cores.
etcd runs with `GOMAXPROCS=4` and `GOGC=200`, unless its supervisor's environment sets them. `GOMEMLIMIT` is passed on too.
**These figures are for `GOMAXPROCS=2`.** Those of the default were not measured.
