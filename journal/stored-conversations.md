# Storing conversations for the Responses API

**Problem.** The Vercel AI SDK's chatbot sends each earlier answer as an `item_reference`, and the Agents SDK can send `previous_response_id`. A turn must find the earlier ones quickly,
a delete must erase a turn's text everywhere, and a running chat must not depend on the object store, although its early turns have left etcd.

## Options

| Option | Why not |
|---|---|
| Keep each whole prompt | One read a turn, but storage grows with the square of a conversation's length, and a delete cannot find the copies |
| A snapshot of the conversation in every ninth outcome | This was the first design. A deleted turn stayed in later snapshots ([K34](bugs/K34.md)), and the choice of when to copy depended on clocks ([K528](bugs/K528.md)) |
| Read every turn for every follow-up | 200 reads for the 200th turn, most of them from the archive |
| A cache of turns in each router's memory, valid until the tenant's next delete | The next turn reaches another router, which has not seen the turns that have left etcd. One unrelated delete empties it |
| Keep an active conversation's outcomes in etcd | Still a read for each turn, and a conversation that was resumed stays in the archive |
| **Each turn's own input in its outcome, and one disposable copy in etcd** | Chosen |

## The copy

Each turn names its conversation's root. A follow-up reads the latest response, and then the root's copy, which has the rendered earlier turns. It reads only what that lacks, and replaces the copy once it is accepted.

- A metro's copy holds only turns of that metro with that root. So the delete of a turn, which runs in its metro and reads its root, knows the one key to remove.
- The delete also blocks that key for ten minutes, and a write is conditional on the block's absence. Otherwise a follow-up that had read the turn could write it back. A router writes no copy 150 s after its reads.
- The block precedes the erasure marker, because a repeated delete can no longer read the root afterwards.
- A copy from before a recovery is ignored, since its removal may have been lost.
- Each turn's outcome states its expiry, which the copy keeps. After that wall time the outcome is read instead, so no clock ends a conversation. The first version compared the root's age with the router's setting, and so served turns past a tenant's shorter retention.
- Copies have their own budget of 128 MiB for each router. Beyond it a conversation is only slower.

Without a copy, a turn's stored IDs of up to 28 ancestors, at distances with one non-zero octal digit, reach 200 turns in four rounds of parallel reads.

## Cost

A conversation no longer outlives its first turn, nor the metro of any turn. Each follow-up writes the conversation to etcd a second time, beside its prompt.
Snapshots that release 0.8.0 stored do not name their origins, so a delete cannot erase them. They keep their old retention.
An expired turn is not served, but its bytes stay in the last copy for up to ten minutes.

## Turns at 300 a second

`scripts/archive-benchmark` compares conversations of six turns that are stored with the same ones resent.

With 3 s between turns, stored ones were at first 99.67% clean against 100%, with a first token of 356/674 ms (median, p99) against 306/461 ms. The copy's write had a transaction of its own in its tenant's queue. It now joins the shared batch.

Real pauses are about two minutes, so half of all parents have left the journal. Three round trips to the store take about 320 ms, before the prefill. Follow-ups concern the last minutes, which have few blocks in the index,
so each router caches 8 MiB of blocks and manifests. A row never changes, so the cache needs no invalidation, and the marker is still read for each call. With every parent in the archive, 99.97% of 19,368 turns were clean, at 443/696 ms.

Three later runs of 30 s with a full filter of claims were only 83, 90 and 95% clean, against 100% resent. In the first, the journal stalled for 12 s, for an unknown reason. In the others, the failures came in the first 10 s,
when conversations that had paused for 33 s continued at once. Above 250 MB their parents had left the journal, and the cache was empty. Emulated homes cache no prefix, so three round trips and a prefill of 400 ms miss the deadline.

Three runs of 25 s without the filter, on shared cores, gave 100, 99.97 and 97.4%, against 100% each. The failures were one burst, in the interval in which the journal passed 250 MB; we did not find out whether that was the cause.
A stored turn made three Raft entries in a row before its search, so any stall of etcd made it late.

We blamed the limit of 250 MB, and were wrong: later runs passed it without one failure. The bursts came with the supervisors' copies of the database ([K880](bugs/K880.md)), which begin at about that time.
With those copies forced to coincide, a run on shared cores had 657 refusals in 30 s.

| Option for the reads | Result |
|---|---|
| The record and the outcome in one transaction | Rejected on paper. Either a value of 4 MiB enters the shared batch, or the resumes after a router's death lose theirs |
| A marker key for large outcomes, as a condition in the shared batch | Rejected on paper. Each path that writes or removes an outcome would have to maintain it |
| **The record in the shared batch, and then [local reads](journal-cpu.md#bulk-reads) of the outcome and the copy** | The replicas take 6.7 to 6.9 ms a turn instead of 10.1 to 10.3, together with etcd's two threads. The median first token fell from 387 to 379 ms |

Both versions of that comparison already scanned in place, and both were 100% clean. The outcome's read also has the archiver's position, which saves an archived turn one more commit.
Then the failing pattern was repeated on eight cores, with the filter and with pauses of 35 s: stored turns were 100, 99.93, 99.98 and 99.94% clean, and resent ones 100% three times.
A read-ahead of the index was therefore not built.

The first run with long pauses had no clean turn at all. That was the fake S3 server, which read a whole segment for each range. No valid run without the cache exists.

## The copies' share of the journal

Stored turns at 300 a second took the journal to 645 MB, against a goal of 300 MB. There is no leak: 50 chains a second each leave a copy for ten minutes, with an expiry key for each write.
Above 375 MB the compactor also takes the journal for a backlog, and lets its history grow.

We ran `scripts/archive-benchmark --full-filter` at an eighth of the size: 37 turns a second, 20 homes, and an eighth of the filter, of `TARGET_JOURNAL_BYTES` and of the copies' budget.
The sizes below are the largest, times eight. Each figure is one run of 540 s on shared cores. The clean share with pauses is that of the last 150 s, in which a turn has three earlier ones.

| Option | Turns 3 s apart | 130 s apart | Clean, 130 s apart |
|---|---|---|---|
| Ten minutes, as before | 608 MB | 792 MB | 99.5% |
| From 200 MB a shorter lifetime, down to a minute at 250 MB (commit a731e499) | 296 MB, level | 352 MB | 94.3% |
| **Ten minutes, and a compaction after a growth of a fifth instead of half** | 512 MB, and 584 MB at 780 s | 624 MB | 99.5% |

Without its copy, a turn reads its parent and only then the earlier turns. That added 140 ms to the median first token, and emulated homes cache no prefix that could make up for it.
The clean share matters more than the size, so the second option was reverted. A lifetime from each chain's own pauses was rejected on paper: it would shrink only the first column.
