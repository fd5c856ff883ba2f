# Background jobs

## The problem

In 0.9.0 each background loop had its own error policy, and most ended a pass at their first error. Damage was a subclass of an outage, so a damaged object was retried for ever, ahead of everything behind it.
The first router ran the jobs whether or not it could reach the object store, and three jobs had three different fallbacks. Independent model-run tests showed over a dozen bugs of these kinds, such as [K1246](bugs/K1246.md), [K1250](bugs/K1250.md) and [K1252](bugs/K1252.md).

## The runner

`jobs.py` repeats a job's pass and contains its errors. `process_items` fails one item at a time, and takes tenants in turn. `storage_errors.py` separates `DamagedDataError` from `OutageError`.

The age of a job's oldest item is measured without any timestamp in the items: it is the time since the start of the last pass that saw all due work, or since a pass first left an item unfinished. A stored timestamp would have needed a format change in every queue, and a wall clock.

## Which router runs them

| Option | Result |
|---|---|
| Every router runs every job at a low rate | The jobs tolerate it, but the meter and the limits' coordinator need one router, and the store's load grows with the routers |
| Rank routers by whether they reach the store | In an outage of the store itself, routers notice at different times, so the role would pass through each of them. Not built |
| The first router yields once another has had the store for 10 s while it has not | Chosen. An outage of the store moves nothing |

A router probes with a write only after a failed call, or while another reports a failure. Watching its own calls was not enough: the other routers write seldom, so with a full store each would have seemed healthy until it had the role.

## Erasure

`scripts/erasure-benchmark` runs the job in virtual time for 300 s, on a model store that answers in 20 to 150 ms and loses 2% of its replies. Half of those calls fail, and half are repeated after 2 s.
Deletes arrive in random order over segments of 600 records.

| Deletes a second | Median | 99% | Longest |
|---|---|---|---|
| 30 | 7 s | 15 s | 16 s |
| 300 | 27 s | 50 s | 57 s |
| 450 | 44 s | 98 s | 121 s |

Release 0.9.0 finished about 30 a second without any loss, and none with it. The steps on the way, at 300 a second:

| Version | Longest |
|---|---|
| One lookup for each minute of the index, 96 open calls | Not all erased 120 s after the last delete: a minute has 71 blocks, and one lost reply failed them all |
| One lookup for each 5 s | 162 s |
| 160 open calls | 145 s |
| Three tries within a pass, and a pass every 3 s | 65 s |
| A failed item is repeated at once, and not behind the others | 49 s |
| Markers found by listings, and 96 open calls, for the sake of chat | 57 s |

The first two rows ran for 90 s, with a model in which every lost reply failed its call after 2 s.

Deletes that each hit another segment cost a read and a write of that segment. 300 a second of those would move about 180 MB/s, and were not measured.

`scripts/archive-benchmark responses:30 deleted:120 --routers 5` deletes each of 300 streamed responses a second on real processes, on ten cores. Its store loses no reply, and had its file on a tmpfs: on a disk, that fake store is the limit.

| Version, one run each | Clean without deletes | Clean with them | The oldest pending erasure, sampled every 30 s |
|---|---|---|---|
| A read of each marker, and 160 open calls | 99.3% | 96.7% | 53 s |
| Listings, and 96 open calls | 100% | 99.7% | 51 s |

A delete costs the routers about 5 ms and the replicas about 7 ms, so that rate almost doubles a metro's CPU time. The streams that were not clean were refused with `fleet_busy`.

## Files

The same benchmark deletes 20,000 files of one tenant, 256 at a time and without a retry, or lets them expire in the same second. A delete erases its data itself, unless one of its calls fails.

| Version | Deleted: median, 99%, longest | Expired: median, 99%, longest |
|---|---|---|
| Checks in the order of their due times, 64 at once | 0.7, 316, 416 s | 324 s; some remained after 600 s |
| Stored data first, 160 at once, and one listing for a tenant's parts | 0.7, 81, 110 s | 35, 65, 119 s |
| A failed delete asks for a check at once, and a failed item is repeated at once | 0.7, 13, 19 s | 34, 65, 66 s |
| One pass for all stored data, which precedes every other check; five tries; 192 at once | 0.7, 14, 22 s | 41, 46, 47 s |

An expired file takes three calls until its data is gone, and eight more afterwards. So 192 open calls give about 600 files a second. The cleaner has those slots to itself, and pauses while the router lags.
It used to share 32 with each tenant's calls, which the first row leaves out.

A pass of 15 s took only half of the files, and the second pass repeated the listings and waited for its own slowest calls. Twelve seeds of the store's faults gave these longest times for the expired files:

| Version | Longest | Another tenant's file that expires meanwhile |
|---|---|---|
| Passes of 15 s, in four seeds | 67 to 76 s | Up to 61 s |
| One pass, with 160 open calls | 51 to 58 s | Up to 68 s |
| One pass, with 192 | 44 to 52 s, and once 59 s | Up to 62 s |

With three tries, one or two files were left for the next pass in half of the seeds. Only the checks of stored data get the longer timeout, since a pass of the others would delay the next delete as long.

## Freeing space

An erased record must keep the offsets of the others, which the index and routers of 0.9.0 use. So only zeros at a segment's end are replaced by a trailer.
Deleting a wholly erased segment was rejected, because a late copy of its upload would bring the text back. Compressing a segment was rejected, because a router of 0.9.0 would write zeros into the compressed data.

## The first router's share

At 1.9 times the peak, the router with the jobs used 0.93 of a core, and the others 0.82. A profile gave nine tenths of the jobs' own time to the archiver, which takes about 0.15 ms for each request of the metro.
A timer around each step of the jobs' tasks showed that its planning blocked the loop for 20 to 60 ms in each pass, at 380 requests/s. No other job had a step above 15 ms after the start.

| Option | Result |
|---|---|
| **Plan in steps of 100 requests** | About 2 ms each. Bulk reads and their confirmations remain, at 10 to 20 ms |
| **Cache the decoders of stored values** | msgspec analysed the type of each queue entry anew: 38 us instead of 12, of the archiver's 150 |
| Rotate the archiver among the routers | Not built. A pass would still be one burst on one router, so chat would wait as long in all |
| Bulk transactions of 250 keys | Not built. At 3,000 requests/s their sequential round trips would take most of each second |

The journal does not cause the oscillation of a spike. In each dip of `many-tenants.toml`, the 90th percentile of the time until an engine had the prompt passed 1.1 s about 1.5 s before the outcomes' commits slowed. Compactions were 30 s apart, and the dips 10 s.
