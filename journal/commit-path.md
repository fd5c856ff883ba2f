# The commit path with slow disks

## Problem

When every replica's fsync took 100 ms for 10 s, three quarters of the traffic were lost. A commit needs only one fsync, but a creation took 550 ms at the median.

| Cause | Change |
|---|---|
| A router had one batch in flight, so a write first waited for the previous batch | Up to four overlap, spread over a commit's duration |
| Two of three batches went through a follower, whose Raft loop forwards nothing during its own fsync | Batches go to the leader |
| A second replica confirms results. If it lagged, a linearizable read waited for it, which passes through the Raft loops four times | The router polls it with local reads, from 4 ms apart |
| etcd committed its database every 100 ms, and applies nothing during those two fsyncs | Every second |
| A compaction forces several such commits, every 5 s | Every 30 s |

## Each change's gain

Three clients sent 100 conditional writes a second to three replicas of 3.4.23, for 12 s. The five variants ran side by side, twice. A plain write may wait 75 ms for its batch, like the creation of an unkeyed request.
A confirmed write is sent at once, and checked on a second replica, like the claim of a key. The table has p50 / p99 in ms.

| Each row adds to the previous | 30 ms: plain | Confirmed | 100 ms: plain | Confirmed |
|---|---|---|---|---|
| Before | 146 / 311; 151 / 296 | 174 / 348; 178 / 399 | 555 / 1,081; 534 / 1,019 | 660 / 1,189; 698 / 1,277 |
| Pipeline, and the leader | 124 / 247; 120 / 223 | 157 / 498; 181 / 472 | 400 / 870; 405 / failed | 1,097 / failed; 947 / failed |
| Polled confirmation | 124 / 244; 115 / 348 | 114 / 240; 104 / 331 | 376 / 993; 431 / failed | 465 / 1,091; 528 / failed |
| Database commit each second | 109 / 202; 111 / 220 | 95 / 187; 97 / 228 | 336 / 589; 345 / 846 | 395 / 714; 383 / 878 |
| Compaction every 30 s (none in the run) | 111 / 218; 108 / 191 | 95 / 216; 96 / 181 | 325 / 608; 335 / 602 | 372 / 654; 355 / 608 |

The second row alone is worse than none: over a tenth of the confirmed writes failed. A follower is behind the leader more often than the leader is behind a follower, and overlapping batches widen that gap.

What remains is etcd's. Its Raft loop handles no message during an fsync, so an entry waits for half of the current one, takes its own, and its acknowledgement waits for the next: 2.5 fsyncs.

## Safety

- **Order.** Overlapping batches can commit in any order. Callers never had an order among overlapping calls, because retries and the other queues overtake too. Each transition waits for the previous one's result, and is conditional on its revision.
- **Fencing.** The condition on the session is in each transaction, and etcd evaluates it at the commit.
- **A stall.** While tries time out, the depth is one. With four, a stalled cluster drew 16 tries where a test allows 15.
- **The database's interval.** A commit is durable in the log, which a restart replays. The supervisor's `durable_index` follows the log too.

`test_overlapping_batches_keep_each_chain_and_the_fence_through_faults` checks these on slow disks, with a kill of the leader and then of all replicas.

## In a metro

`hearthline bench scenarios/peak/slow-disks.toml --scale 0.125` gives the seconds of traffic lost. Each row is one run.

| | 30 ms | 100 ms |
|---|---|---|
| Before | 2.8 | 7.3 |
| Pipeline and leader | 1.8 | 6.4 |
| And the database's interval | 2.3 | 5.1 |
| All five changes, and a keyed grant that does not wait for a slow commit | 0.03 | 0.05 |

## At full size

At an eighth of the size, no router reached the limit on its starting work, and the journal was too small for a long compaction.
At full size, 100 ms cost 1.35, 0.79 and, on 16 cores, over 4 s. A probe logged each router's refusals, its commit lag and the compactions, for each second.

| Cause | Evidence | Change |
|---|---|---|
| Admission took a slow disk for an overload. A commit lag over 250 ms lowered each router's limit to 32 requests, and 60 a second of 0.45 s each often exceed that | 165 of 249 unclean streams were refused by that limit, and commits were no faster for it | The target is 400 ms. The former 150 ms dated from when every keyed grant waited for its commit |
| etcd commits its database after each 2,000 keys of a compaction, and applies writes only in the 10 ms between | Commits took 0.8 s in the second in which one began: 100 unclean streams. On 16 cores they took 1.1 s for 5 s | Larger batches, as below. None starts while commits take over 100 ms, for up to 120 s |
| A slow journal gets copies of a batch. If a later copy was answered first, a claim counted as undecided, and cost a second write and a read | Simulated with commits of 230 to 460 ms: 31.9% of keyed streams got 503 | The copy's conflict reads show the claim and the filter: 0.13%, against 0.05% unkeyed |

The first two rows were measured together, with batches of 10,000: 0.79 s fell to 0.09 s. In the next run, a compaction began just before the disks slowed, and cost 4.5 s.
One replica with 120,000 live keys, 30,000 revisions of history and 150 writes a second then gave these figures, in one run on busy cores:

| Keys in a batch | Healthy disk: duration; slowest write | Fsyncs of 100 ms: duration; slowest write |
|---|---|---|
| 2,000 | 1.4 to 1.8 s; 48 ms | 20 s; 1.2 s |
| 10,000 | 0.5 to 0.7 s; 81 ms | 4.7 s; 1.3 s |
| **50,000** | 0.4 s; 173 ms | 1.8 s; 0.9 s |
| 250,000 | 0.3 s; 230 ms | 0.85 s; 0.5 s |

A batch blocks writes in proportion to its deletions, at every compaction. With 50,000 that still hides behind a prefill, however long the history is.
[peak-faults.md](peak-faults.md) has the later runs.
