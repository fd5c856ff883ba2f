# The registry, with one key for each entry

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
