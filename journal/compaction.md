# Compaction, and why outcomes are packed

[archive.md](archive.md) has replaced the batches, packs and rewritten outcomes of this entry.

## Problem

etcd keeps every revision until a compaction, which we ran every 120 s. In the reference metro at 2x,
commits then stalled for about 0.7 s, and 29% of that second's streams were on time. On a starved
machine the journal was unavailable for 6 s. With an hour of outcomes at 900 requests/s, the first
phase of a compaction took 10 s (retention.md).

## Mechanism

From the source of etcd 3.4.23 (`mvcc/index.go` and `mvcc/kvstore_compaction.go`), a compaction has two
phases, which run on every replica at once:

1. One goroutine visits every key of the in-memory index, live or deleted since the last compaction.
   It takes the index's write lock for each key and never pauses. Every condition, put and delete of
   the apply loop needs that lock, about 15 times for each request.
2. It then scans the file in batches, with a commit and a 10 ms pause after each.

Our first guess, that one long hold of the lock causes the stall, was wrong. By our reading, each of
the apply loop's acquisitions has to be won from a goroutine that retakes the lock at once, so its
cost depends on how soon a woken thread gets a core. The measurements below agree: the same phase is
harmless on spare cores and a full stall on contended ones. The phase takes 2-4 us for each key, and its
duration is the only bound on the stall.

## Options

| Option | Result |
|---|---|
| Pace the compaction | No setting affects the first phase. For the second, a batch of 500 keys instead of 2,000 took 1.8 times as long in all, with no visible gain in a noisy run. |
| Suspend range reads during the first phase | Not built: the requests' own writes need the lock too |
| Only compact more often | Not built: it removes the deleted keys, but an hour of live ones is visited every time |
| Pack outcomes by batch, in order of completion | Not built: a fetch would need an index from ID to batch |
| Pack by creation time, and compact often | Chosen |

A pack's key is a function of the request ID, so a fetch needs no index and no range. Sealing writes the
packs, and their expiry batch lists them, so outcomes and idempotency keys still expire together.

- **When to seal.** An outcome that commits after its pack keeps its own key, so sealing waits until
  30 s after creation, or 5% of the retention if that is less. It waits only 1 s if no request of
  that period is unfinished. An outcome may thus expire up to 30 s late, and never early.
- **A delayed create** was fenced by the outcome's key, which packing deletes. It now also requires the
  pack's absence. If the pack exists without the ID, a second try requires its presence. No clock is
  involved.
- **A delete** rewrites the pack by compare-and-swap. Sealing is conditional on each outcome's
  revision, so it cannot restore erased text.
- **Release 0.2** cannot read packs. Checking the live sessions was not enough: an old router that was
  paused for 6 s came back and answered 404. The time at which one was last seen is now stored.
- **Sealing's round trips.** With four for each page, it managed about 620 outcomes/s on a starved
  machine, against 900 arriving. It now takes two.

## Results

The gain is clear on a full store. These are two runs of `scripts/soak`, and only the second had its
cores to itself, so the first column has only its five best minutes:

| 900 requests/s, an hour stored | One key for each outcome | Packs |
|---|---|---|
| Keys | 3.24 million | 47,000 |
| First phase | about 10 s | 130 ms on average, under 256 ms |
| Commit p99, by minute | 80-368 ms | 19-32 ms |
| Space in use | 6.6 GB | 2.9 GB |
| A replica's memory, without its mapped file | 2.4-2.8 GB | 0.45-0.60 GB |

For a small store we shortened the first phase, but could not show a lower latency. The runs are of
`scripts/journal-benchmark compaction --duration-s 130`, at 600 requests/s on six cores, old and new
alternately. The first 10 s, in which the clients connect, are left out.

| | Before | After |
|---|---|---|
| First phase | 674-793 ms, once | 110-122 ms, 20 times |
| Slowest create | 183 and 132 ms | 187 and 155 ms |
| Creates over 100 ms, of 72,000 | 223 and 23 | 211 and 202 |
| Slowest create, with three busy loops on those cores | 520 and 463 ms | 557 and 239 ms |
| Disk writes of the three replicas | 36-41 MB/s | 54-63 MB/s |

The second column predates the return to compressing small values (store.md), which accounts for part
of its disk writes. The stall appeared in only one run of the old code, on cores that other work also
used: the first phase took 1,142 ms, and the slowest create 922 ms. With the busy loops, the old code's
worst seconds came before its compaction, so those runs show mostly noise. In runs side by side on
three and four cores each, with one disk, both versions fell seconds behind.

## Costs

One client and three replicas on a busy machine, with packs of 42 KB:

| | Own key | In a pack |
|---|---|---|
| Fetch, one at a time | 11 ms | 24 ms |
| Fetches per second, 64 at a time | 1,829 | 486 |
| Fetches and deletes per second, 64 at a time | not measured | 138 |

Under load, usage is exportable after 30 s instead of 2 s. Idempotency keys still take a key each;
[idempotency-buckets.md](idempotency-buckets.md) has the effect of a million. Packing them would make every keyed create read and
rewrite a shared value.

## 900 requests/s on a full store

```sh
.venv/bin/python scripts/soak scenarios/soak.toml    # At commit 4c068fe. target.md has today's script
```

The script stores an hour of outcomes in three replicas, sends the reference lengths through five routers, and exports usage every minute.
Its homes are faster than real ones and have no faults, no request has an idempotency key, and the promise checker does not run.

| One run of 20 minutes, at commit 4c068fe, on 24 idle cores | |
|---|---|
| Completed, all with a first token within 800 ms; distinct usage records; busy or failed | 1,079,901; 1,079,901; 0 |
| Commit p50; p99; slowest | 4-6 ms; 19-32 ms; 121 ms |
| Space in use | 2.6-2.9 GB |
| Largest router's RSS, in minutes 1, 9 and 20 | 107, 124 and 125 MB |
| Largest replica's RSS; without its mapped file | 3.1-3.3 GB; 0.45-0.60 GB |
| Cores of all routers; of all replicas | 2.8-2.9; 4.6-5.2 |

## Stalls under a large batch

[K1073](bugs/K1073.md) blamed the bytes that a compaction rewrites. `scripts/journal-benchmark load` now sends 50 confirmed writes a second beside its load, and prints each period in which they take over 100 ms.
With it, etcd's histograms and Go's trace of its collector, the stalls had four causes. All runs shared the disk with other benchmarks: it had 3,700 to 5,100 writes and 40 to 57 MB a second, and was busy for 33 to 45% of the time.

| Cause | Evidence | Change |
|---|---|---|
| A batch of 50,000 keys holds the lock for 0.2 s, and the 10 ms between two batches do not drain the backlog | The tables below | Batches of 10,000 |
| Each call copies etcd's whole write buffer, at its largest size so far | A replica allocated 220 MB a second, or 290 KB for each request. Its collector marked for 30 to 90 ms of every second | A commit of the database after 4,800 operations |
| A hash stops its member for 0.2 to 0.8 s. With two voters, every confirmed commit needs both | Two periodic comparisons that met a compaction cost 67 streams | No periodic comparison without a spare voter. It could not have evicted a replica |
| The first phase of a compaction | 0.4 s on each replica at 760 requests/s | None. See below |

One replica without TLS got the writes of 760 requests/s, 60% of them lines, with 110 MB in use. Each cell has two compactions, and the slow disk one.

| Keys in a batch | Slowest write, healthy disk | With fsyncs of 100 ms |
|---|---|---|
| 50,000 | 169 and 584 ms | 2.4 s |
| **10,000** | 44 and 60 ms | A write timed out, after over 5 s |

Three replicas and five clients shared five cores, for two compactions each (`--requests-per-s 760 --line-share 0.6 --duration-s 70`):

| Keys in a batch | Slowest probe | Time with slow commits |
|---|---|---|
| 50,000 | 555 and 693 ms | 0.78 and 1.14 s |
| **10,000** | 129 and 325 ms | 0.12 and 0.84 s |
| 4,000 | 197 and 308 ms | 0.48 and 0.60 s |

So below 10,000 the first phase is the stall, and smaller batches only add fsyncs. A limit of 3,000 operations on the buffer alone halved the collections, and took etcd from 2.60 to 2.18 ms a request, and the probes' p99 from 61 to 44 ms, in one pair of runs.
The chosen 4,800 adds no commit at the peak load, where a slow disk could not afford one.

**The cost** is five times as many fsyncs in a compaction. A replica that starts on a slow disk therefore gets up to five times both limits. One whose disk becomes slow later keeps the small batches.
No compaction starts then for 120 s, but one that is running or overdue stalls commits for about three times as long as before.

| Rejected | Why |
|---|---|
| Many small compactions, which the router could pause | Each visits every live key twice, which takes 0.3 s. They would also overtake most comparisons of hashes |
| The `array` free list | It halved the disk's write operations, but the stalls were the same (279 and 607 ms). Each allocation of several pages moves the whole list, which is long after an outage |
| Compacting to an older revision, whose keys have all been deleted since | etcd keeps what was live at that revision, so the same pages are rewritten |
| Restarting etcd when its disk becomes slow | It would cause elections on slow disks ([K439](bugs/K439.md)) |

**What stands in the way** is the first phase, which etcd runs on all replicas at once and cannot pace. With spare cores it hides: on seven cores, no probe took over 100 ms in the last 40 s of a run at 600 requests/s with 230 MB.
In a soak whose three replicas share six cores with the link emulator, outcomes still take 0.2 to 0.4 s for about a second of some compactions.
