# Outcomes, bills and the archive

## Problem

The journal held every outcome for its retention. With an hour of stored responses at 300 requests/s it had 3.4 GB, and a restart of all replicas took 210 s.
So the retention was an hour, and an overnight result was billed and deleted unread. A restore moved all of it back in time: deleted text returned, and usage repeated.
A receipt rewrote the outcome, its pack and its pending usage by compare-and-swap, and about a dozen bugs were orders of those rewrites.

## Bills

An outcome is written once. A receipt is merged into a `Delivery`, which has the most tokens for each attempt and whether the whole outcome was written.
The merge ignores order and repetition, so routers append receipts in batches without a read, and the owner of a running request never sees them.
`compute_usage` is a pure function of the outcome's summary and that delivery. Only the archiver changes a bill, and only from a stored log entry.

| Option for finding the bills that need an update | Result |
|---|---|
| Scan a prefix of request IDs, as before | IDs sort by creation, but commit at the end. That needed a rotation over 24 slices, and a second scan for timeouts |
| The bill in the queue's entry | One put less, but a delivery cannot find its bill, or tell a closed one from an unread one |
| **One queue by journal time** for outcomes, batches of deliveries and timers | One more put and delete for each request. A backlog is read in windows of 8 s, and timers are judged by the entries' own time, so an outage ends no hold early |

The first timers were set to the bill's timeout. About one outcome in forty is read a moment before its delivery, and each left a timer for a day. A new bill's first timer is now 30 s.

An unpaid completion's bill stays in the journal for a day. If its text lasts longer, the archive then keeps it as a closed bill. At 300 requests/s, each percent of unpaid completions keeps 260,000 keys.

## The log comes before the text

The plan was to upload the texts under a unique name, and then create the log entry. A crash between the two leaves text that no delete can find, and a late upload can land at any time,
so a sweep for orphans would never be finished. Now the entry fixes the names and offsets first, from sizes that the bills carry. Any archiver can upload a segment, only one upload
succeeds, and there are no orphans. A record that was deleted meanwhile has another size, and is written as zeros. The price: a journal that is lost between the two writes has billed an outcome that reads as lost.

The index is by the ID's creation minute, so a lookup needs no state in a router beyond [a cache](stored-conversations.md#turns-at-300-a-second): the manifest and the marker, one block of each run, and the record.
It is written at most every 30 s, because each write adds a run.

## Time

Journal time never runs fast, but a restore moves it back. The object store's clock is the router's own in the embedded store, so "both must agree" is no protection there.
The archive therefore counts journal time plus an offset. Only a recovery consults wall clocks, to raise that offset by the lesser of two clocks' ages of the last entry.

## Recovery

| Option for a journal that lacks log entries | Result |
|---|---|
| Replay all of them | Exact, but 43,200 entries for each day of the backup's age, during which older IDs get 503 |
| Close every old bill | Simple, but a forced recovery that lost nothing would make all open bills free |
| **Replay up to 150 entries of its own history, and otherwise close the old bills** | Exact for a forced recovery. An unarchived outcome is looked up in the index first |

The first version replayed any journal's entries. In 12 of 488 random histories with two archivers, faults at each call and recoveries, a key then stayed in the journal for good, once with deleted text:
an entry of another history had overwritten a bill whose outcome it did not know. No history of 588 fails now. Removing the position's condition, the check of the cluster, the wait for the index,
the closing of old bills or the check of restored outcomes each fails that test. The fence has a test of its own.

A delete of a lost request first left a note for the janitor, in case a later restore returned the text. Anyone can make up such IDs, and each note was looked up every 15 s for a month.
Now the archiver looks up the markers of the outcomes that a recovered journal holds.

## Catching up

After the first outage that we measured, the archiver gained only a second each second, and commits took up to 4.6 s. There were three causes.

| Cause | Change | Gain |
|---|---|---|
| Each pass looked for the queue's start with one range over the whole backlog, and etcd visits every key of a range while it commits nothing. At 2 µs a key, a backlog of 30 minutes would exceed the timeout | Each read spans 8 s from the position, and doubles only across gaps | Found by reading. A test counts the visited keys |
| etcd's JSON gateway, for about ten operations a request | [gRPC](grpc.md) | 730 requests/s beside the load before, and 2,600 to 2,700 alone after |
| 43 transactions and two calls to the store in a row, for each 2,000 requests | 1,000 keys in a transaction instead of 250 | None on idle cores: 2,700 to 3,100/s. etcd's CPU time fell from 0.42 to 0.33 ms a request, and the p99 of other commits rose from 12-17 to 21-28 ms |
| | The outcomes are read while the log entry is written | One of the two waits, about 80 of 590 ms. Not timed alone |

A later reading found the same hazard after the catch-up: a range from time 0 visits every entry that was deleted since the last compaction. A pass now starts 8 s before its position.
A late entry is found three minutes later, in the part that has been compacted by then.

## An outage of 30 minutes

Each waiting request has three keys, so the outage ends with about two million. On cores that other work kept busy, only 91% of the plain and 89% of the keyed streams were clean, as few as before the outage.
But most 503s came in the intervals of compactions, whose first phase visits every live key. Far above its target size, the journal is now compacted only once it has grown by a fifth (at first by half), or after two minutes.

The run's own check of its bills failed on a timeout, so we read its object store instead. It had 1,073,727 completions, none billed twice and each with an intact record. The clients had counted 1,071,599, without those that ended between two steps.

The change of the compactions was not timed alone. With it, on seven cores and with the backlog of 30 minutes written beforehand, 4 of 80,030 streams were unclean. 
Two more whole outages ran later, with keys on half of the streams. At 120 streams/s on saturated cores, 97.8% were clean, mostly lost in intervals in which the emulated homes starved. None of 239,685 completions was lost or billed twice, and the archiver caught up in two minutes.
At 200 streams/s, four reserved cores were about half idle. After 16 minutes the run was moved to four others, which other work used for two more minutes: those were 81 to 92% clean. The whole outage was 99.1% clean, and 99.98% without them.

## CPU time

An archived request costs 0.12 ms in its router and 0.33 ms in the three replicas together. No function has over 6% of the router's part. Half of it is the encoding and confirmation of four reads and three deletes.
A bill inside its queue entry would save one read, one put and one delete.

## The journal's size

Stored responses of 3.1 KB take 190 MB: 112 MB of values, the rounding to pages, and history. A full filter of claims adds 130 MB, and longer inputs would exceed 300 MB alone.

| Option | Result |
|---|---|
| One minute in the journal, always | Chat, which takes a third of the space, would need the store sooner for no gain |
| A budget for archived outcomes | Cannot see the filter, the copies of conversations or queued prompts |
| **Above 250 MB in use, 30 s instead of 120 s** | At most 286 MB with the filter, while compactions were 5 s apart. 325 MB once they were 30 s apart |
| **And compactions 8 s apart above that size** | 269 MB |

An hour of stored responses stayed level from its third minute, and none of its 1,149,125 completions was lost or billed twice. While other work starved its cores, the archiver of that time fell 44 s behind, and the journal reached 345 MB.

## Faults

The black-box check has five scenarios on SeaweedFS behind faulty proxies, and none has shown a lost or wrong answer. A recovery during an outage of the store took 9 s after the store's return, so the replay now reads 16 entries at once.

`s3-disks` passed with seed 1 and 29,398 checks. An earlier run of that seed, beside three benchmarks that saturated the disk, failed: some calls got `journal_unavailable` without an injected fault.

A third of the simulator's seeds end with the loss of every disk. The first run reported answers that changed to `request_deleted`. Each had a delete without a confirmation, which may take effect later.

The random histories with two archivers found [K820](bugs/K820.md) only when another change shifted their order of calls. After its fix, 1,200 of them passed.

Only the first router archived, so a fault of its own route to the store stopped a metro's archive. Any router now runs a pass when the position has not changed for 20 s.

## Objects

Every 2 s, the metro's first router creates the next entry of a log, uploads the outcomes that the entry names, and updates the journal from the stored entry.
It adds them to an index within 30 s. They stay in the journal for two minutes, so a resume or a quick follow-up needs no object store. While the journal has over 250 MB, they stay for 30 s.

| Object | Content |
|---|---|
| `log/METRO/NUMBER` | Usage records, the layout of segments, changes of open bills, and hashes of idempotency keys. No text |
| `outcomes/METRO/EXPIRY-NUMBER-INDEX` | A segment: up to 4 MiB of outcomes that expire together, each with a checksum |
| `index/METRO/MINUTE/` | By creation minute: a manifest, and up to 8 current runs of sorted request IDs |
| `erased/METRO/ID`, `erasing/METRO/ID` | A delete's marker, and a note that its bytes are not yet erased |
| `totals/`, `daily-totals/`, `ranges/`, `parquet/` | Usage totals and Parquet |
| `releases/` | The signed plan of rollouts, each metro's progress, and the profiles' files |
| `claims/homes`, `claims/archive/METRO/` | The voters of idempotency keys, and the claims that have left the journal |
| `conversations/METRO/TENANT/` | One object for each conversation, until its tenant deletes it |
| `ledger/METRO/` | Each GPU's hours, the clean share's history, and the pay rates |
| `usage/METRO` | How far the export has acknowledged the log |
| `batches/METRO/` | Files and batches |

A fetch of an archived outcome takes three round trips, or one if its block of the index is among the 8 MiB that the router has cached. A delete hides it at once, and its bytes become zeros within about a minute.
Another router completes an interrupted delete within seconds, so one that got 503 can still take effect.
A renamed metro keeps the archive of its first name.

While the object store is down, streams and recent outcomes work as usual, and outcomes accumulate in the journal, up to its quota.
Deletes, exports and fetches of archived outcomes get 503. The alert `ArchiveBehind` fires. Outcomes that are not archived are lost if the journal is.
If only the first router cannot reach the store, the others archive every 20 s.

A new or recovered journal first writes a **fence** into the log, after which no earlier journal of the metro can archive anything. Until then, older requests get 503.
It catches up with up to 150 entries. It then rebuilds the open bills from the last 256, and later fetches of older requests are [free](bugs/K2192.md).
An archived outcome always wins over what a backup holds.

A request's bill stays in the journal until everything is billed, and at most for `retention_s`, or an hour for a failure or with `store: false`. It takes about 0.5 KB.

No wall clock decides an expiry or a timeout. Both use journal time, a counter that a router advances by its monotonic clock, by at most 1 s a step.
It never runs fast, and it stops while the journal or every router is down. While a full disk refuses the counter's writes, data still expires.
After a recovery the archive continues its own count, by the time on which the router's and the object store's clocks agree.

## The archive benchmark

`scripts/archive-benchmark` runs three routers and three etcd 3.4 replicas with TLS, 100 emulated homes, and a fake S3 server whose calls take 20 to 150 ms. It sends 300 streams/s with 1,240 tokens of input and 220 of output.
Each run checks that every completion is billed once, and that a sample of fetches equals the streams. The processes had seven cores of a busy EPYC machine, except in the rows marked *, whose cores other work also used.

| Figure | Arguments | Result |
|---|---|---|
| The journal's size under stored responses * | `responses:3600` | About 200 MB, level from the third minute. 345 MB while starved cores kept the archiver 40 s behind |
| The same with keys, and a full filter of claims * | `--full-filter keyed-responses:570` | 253 to 279 MB |
| The same with conversations * | `--full-filter stored:570` | 645 MB, because [each conversation's copy stays for ten minutes](stored-conversations.md#the-copies-share-of-the-journal). 97.9% were clean, beside a benchmark that saturated the machine |
| The first token after a kill of all replicas | `responses:150 kill-replicas responses:40` | 4.8, 5.3 and 5.0 s. With the filter 6.9, 7.0 and 7.4 s. After an hour that included the outage below, 8.5 s * |
| An outage of the store of 30 minutes, at 200 streams/s on four cores | `--requests-per-s 200 chat+keyed:30 stop-store chat+keyed:1800 start-store chat+keyed:150` | 99.1% of 359,632 streams were clean, and 99.98% outside two minutes in which other work had those cores. The journal reaches 1.3 GB of its 12 GiB |
| Clean streams at that outage's end, half of them keyed | At 300 streams/s, with the backlog written beforehand | 100% of 35,204, and 99.99% of 44,826 while the archiver gained 8 s each second |
| Clean turns, 3 s apart | `--full-filter stored:70`, and three times `resent:35 stored:30` | Stored: 100, 99.93, 99.98 and 99.94%. Resent: 100% each |
| Turns whose parent has left the journal | `--think-time-s 130 stored:140 stored:65` | 99.97% of 19,368 clean |
| An archived fetch, with calls of 100 ms * | `--old-archive-days 30 --store-delay-ms 100 100 --routers 1 --requests-per-s 30 fetch:120` | 331 ms at the median, and a router of 120 MB. With 1 day, 344 ms and 122 MB |

That index has all 43,200 minutes, of which 300 have their full 18,000 rows. One router fetches about 45 archived outcomes a second for one tenant, if none is in its cache.
Archiving a request takes 0.12 ms of CPU time in its router and 0.33 ms in the replicas.
