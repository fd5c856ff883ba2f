# Retention, and the journal at its full size

[archive.md](archive.md) has replaced the batches, packs and rewritten outcomes of this entry.

## Problem

An outcome is readable for an hour and is then deleted with its idempotency key. Its usage record
must be exported exactly once, and may outlive it. At 900 requests/s that is 3.24 million stored
outcomes, and 900 deletes a second that must not delay the commits of new requests.

## Receipts, numbered batches and expiry

The transaction that writes an outcome also writes a **receipt**: the usage record and the
idempotency key's hash. Nothing that is completed can therefore go unbilled.

Receipts cannot be exported directly. Their keys sort by creation time, but they commit when the
request ends, so a cursor over keys would skip every long request. The first router of the metro
therefore **seals** them: one transaction deletes up to 250 receipts, increments a counter by
compare-and-swap, and writes two values under the counter's number.

| Value | Content | Deleted |
|---|---|---|
| Usage batch | The usage records | When an exporter acknowledges a later number |
| Expiry batch | The keys of the outcomes or their packs, and of the idempotency claims, and the latest finish time | With those keys, once that time is `retention_s` old |

Numbers are consecutive and commit in order, so a number is an exact cursor. Expiry only deletes, so
it works on a full store, and it never reads an outcome. Each step is conditional, so two routers that
both believe themselves first only waste a transaction.

Rejected without building them: etcd leases, which SQLite and the simulator lack, and a range delete
over old IDs, which would count retention from the request's start and miss the idempotency keys.

## What the first run at full size found

This section predates packs, which compaction.md explains; every outcome had its own key.
`scripts/soak` fills the store and then applies the load. All runs below shared a 32-core machine with other work, at load averages of 30 to 90. None
is a controlled comparison, and the changes were not timed one by one.

### A range read costs every key in the range

In the first run the median commit took 20-28 ms for 90 s, and then 941 ms. From there on, most
requests failed. etcd's index visits every key of a range before it applies the limit, including keys
that are deleted but not compacted. Our reads run in its apply loop, so all commits wait. Read times
about a minute into that run, as the median of five:

| Range, with limit 1 unless stated | Keys in it | Time |
|---|---|---|
| An unused prefix | none | 19 ms |
| `receipt/`, read about four times a second | about 50,000, nearly all deleted | 102 ms |
| `record/`, limit 250, read by every sweep | the same | 124 ms |
| `expiry/`, read about five times a second | 13,000 | 96 ms |
| `receipt/`, 40 s later | about 90,000 | 319 ms |

By our reading of the code, three things then prevented recovery. A slow read is repeated on the
next member, which doubles its cost. Every router that missed a heartbeat took over the maintenance,
in case the store was full, and ran the same reads. And each of those had its own compaction timer,
long overdue.

| Change | Effect |
|---|---|
| Records and receipts are read in 24 slices of 8 s of creation time | A read spans about 7,200 keys. The first and last slice are open-ended, so a wrong clock costs only time. A sweep takes 24 round trips, newest first |
| Each second, sealing reads the newest slice and two older ones | A request that took over 8 s is exported up to about 12 s later |
| The oldest batch is found by exponential search from the counter | No read spans more than 256 batches, however long the exporter has been down. A stored cursor would need a put to free space |
| Only the first router seals, and the time of the last compaction is a key | An outage no longer queues one compaction for each router |
| Sealing, expiry, the quota check and compaction are separate loops | Near the quota, a router awaits the compaction, which stopped the other three for that long |

### An outcome takes twice its size

We stored 15,000 requests through `RequestJournal` on one replica, with the reference lengths and
prose that compresses like English, and then compacted.

| For each request | Bytes |
|---|---|
| The encoded outcome | 844 |
| In use before compaction | 5,770 |
| In use after compaction | 1,734 |

etcd stores values in commit order, so deleting the prompts leaves the outcomes' pages partly empty.
Our first fill wrote only outcomes, which packed to 1,310 bytes and understated the store by a
quarter.

An hour at 900 requests/s then peaked at 6.76 GB. Under the former quota of 8 GiB that is 79%: above
the alert and the threshold of frequent compaction, and 0.1 GB from refusing requests. The default is
now 12 GiB, and etcd's own limit 16 GiB.

### A compaction of millions of keys

A compaction of 3.24 million keys has two phases. Measured with CPU time to spare:

| Phase | Duration | Median read through the Raft log | Slowest |
|---|---|---|---|
| None | | 4-8 ms | 119 ms |
| The index, locked once for each key | about 10 s | 12-34 ms | 437 ms |
| The file, locked once for each batch of keys | about 36 s | 7-15 ms | 104 ms |

On a saturated machine the first phase took over 20 s and commits exceeded their 1 s timeout, so
routers answered 503. Service returned by itself when the other load ended. Replicas need cores of
their own.

In the second phase etcd sleeps 10 ms between batches. Its default of 1,000 keys held the lock for
8 ms on average, and one compaction was still running after 100 s. We tried 5,000, which held it for
19-33 ms and left commits too little of the time, and settled on 2,000, at 11-13 ms. The supervisor
also selects the `map` free list, which is the default from etcd 3.5 on; we did not measure its gain.

### Router memory

One router at 130 requests/s stayed at 72-73 MB for 50 s. A forced collection found no garbage
from completed requests. The growth that remained was one tuple for each request, as in the prefix
index, which holds at most 60,000 entries.

Routers that had been through journal timeouts reached 246 MB, and 289 MB in the first run, and kept
that memory afterwards. We reproduced it later with one router at 150 requests/s, by pausing all
replicas for 1.3 s in every 2 s, for 44 s. RSS rose from 75 MB to 138-162 MB in three runs. A signal
handler then ran the garbage collector and `malloc_trim`, and counted objects.

| Cause | Evidence | Change |
|---|---|---|
| Waiting clients open more connections, and keep them | 135 descriptors before and 877 after; 19 MB more in `malloc`, after a collection | None: it follows the peak of open connections |
| Each refused request was a cycle of a future, its exception and a frame, which held the prompt | 2,020 such requests; a collection freed 11 MB of `malloc` and 60,000 objects | The frame drops the future |
| A failed batch was such a cycle too, and so was a closed etcd connection with its TLS buffers | 1,704 transactions in one run, and 179 connections after a start without a journal | The queue drops the traceback, and the connection its parser |
| The allocator keeps what was freed | No collection lowered RSS; `malloc_trim` then released 11-32 MB | None: the router reuses it |

The cycles mattered because the collector runs only after 50,000 more objects, and does not count the
bytes that they hold. None of this was a leak.
