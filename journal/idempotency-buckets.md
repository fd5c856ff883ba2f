# Idempotency keys in hash buckets

## Problem

An hour of keys at 300 requests/s is 1.08 million etcd keys, and a compaction delays commits while it visits each (compaction.md).

## Options

| Option | Result |
|---|---|
| Write the bucket in the create | Not built: a claim's expiry is unknown until its outcome, so buckets would need a sweep |
| Read the bucket in the create's own transaction, and undo a duplicate | Not built: it saves a round trip, but after a crash an adopter would run the duplicate |
| Keep a key until the usage is batched, then move it into a bucket | Chosen |

A keyed create reads its bucket first, and is conditional on the bucket's revision. Only batches write buckets, so creates hardly
conflict. A bucket that still has the revision of an expiring batch holds nothing newer, so expiry needs no put.

## Results

`scripts/journal-benchmark compaction --duration-s 90`: three real etcd 3.4 replicas, 300 keyed requests/s, and an hour of keys and
packs. One run each, on 32 cores that other work kept at a load average of 7 to 20, so this is not a controlled comparison.

| | A key for each claim (`--format 1`) | 32,768 buckets |
|---|---|---|
| p99 of a create, by 10 s interval | 34-156 ms | 23-58 ms |
| Creates over 100 ms, of 27,000 | 143 | 4 |

Both columns include the read of the bucket. No other number of buckets was tried.

The buckets were later replaced by [a filter before the object store](idempotency-votes.md#a-day-of-claims).
