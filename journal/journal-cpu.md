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

## Idle

A replica with its supervisor and without routers takes 0.047 cores in one run and 0.06 in another, against a goal of 0.05. The supervisors' exchange no longer uses aiohttp's client, and a comparison starts no `etcdctl`.
Raft heartbeats every 40 ms instead of 25 save 0.004 cores, which is not worth a change to elections. The rest is the five ticks a second, on which the recovery rules depend.

## The whole metro, with gRPC alone

`hearthline bench scenarios/realistic.toml --seed 9402 --homes-per-process 25`, alternating on an idle 32-core machine. Commit 4f0233db has gRPC and 100 ms chunks, but neither overlapping batches nor delayed deliveries.

| | 0.8.0 | 4f0233db |
|---|---|---|
| etcd and supervisors, ms a request | 13.96, 13.51, 13.97 | 8.40, 7.91, 7.90 |
| Routers, ms a request | 6.68, 5.51, 5.92 | 6.95, 6.43, 6.49 |
| Agents, CPU seconds | 689, 559, 585 | 690, 651, 653 |
| Clean, % | 99.86, 99.87, 99.89 | 99.87, 99.89, 99.88 |

The hypervisor withheld cores during the first run of 0.8.0.
