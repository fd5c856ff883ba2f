# The registry, with one key for each entry

[The registry log](registry-log.md) has replaced this design.

## Problem

One value held about 22,000 keys, and every change decoded and rewrote it on the event loop. A revocation did not reach a metro
that was down, and a new bootstrap of the journal undid it.

## Design

| Question | Choice | Rejected, without building it |
|---|---|---|
| Following changes without watches | A log of the last 1,024 changes, and a scan after a gap | An index by sequence number doubles the keys that each compaction visits |
| Scanning | 256 shards by a hash of the name | In one prefix, etcd 3.4 visits every remaining key for each page (retention.md) |
| Order of two values | Revocation, then a version of at least the wall time in ms | With a plain counter, a metro that missed two changes loses its later one |
| Restore | Each head has a random nonce. A router that does not find its own merges its copy back | A cluster ID misses a copied SQLite file |

Replication between metros, seeds from a router's file and the repair after a restore are then the same merge. A value from a
file or from format 1 never replaces another, since nothing says which is later.

The first repair of a corrupt entry made every router scan again, which takes seconds with 100,000 keys, during which it refuses
requests. The log now names the entry instead.

## Results

`scripts/operations-benchmark registry`, four runs on real processes, on 32 cores at load averages of 30 to 90. Every stream completed.

| First token at p99, ms | Run 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Empty registry | 21 | 45 | 20 | 32 |
| 100,000 keys, and eight operators who never pause | 242 | 68 | 82 | 40 |
| Their changes per second | 115 | 57 | 41 | 74 |

Run 1 identified entries by tuples, which count toward the router's garbage collection. We suspect that, but did not confirm it: run 2 changed
them to strings, and logged no collection. Run 3 overlapped the export's benchmark.

Three later runs, on four otherwise idle cores of a busy machine, compared the same 100,000 keys without and with 74 to 130 changes a second.
The p99 was 28 and 31, 30 and 35, and 34 and 56 ms. The median rose by 2 to 5 ms.

A command that changed nothing in its metro first wrote nothing. So `undrain` in a metro that had not yet received the `drain` was acknowledged,
and then lost. Tenants, drains and models are now written with a new version in any case.
