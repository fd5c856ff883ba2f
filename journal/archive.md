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

An unpaid completion's bill stays in the journal for a day, and a later fetch is free. Keeping closed bills in the archive would make that exact, but costs a lookup for each fetch
of an archived outcome. It was not built. At 300 requests/s, each percent of unpaid completions keeps 260,000 keys.

## The log comes before the text

The plan was to upload the texts under a unique name, and then create the log entry. A crash between the two leaves text that no delete can find, and a late upload can land at any time,
so a sweep for orphans would never be finished. Now the entry fixes the names and offsets first, from sizes that the bills carry. Any archiver can upload a segment, only one upload
succeeds, and there are no orphans. A record that was deleted meanwhile has another size, and is written as zeros. The price: a journal that is lost between the two writes has billed an outcome that reads as lost.

The index is by the ID's creation minute, so a lookup needs no state in a router: the manifest and the marker, one block of each run, and the record.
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

## Measurements

`scripts/archive-benchmark` runs one router's journal code against three etcd replicas with TLS, at 300 stored responses/s of 3.1 KB. Its object store is in memory, with 20 to 150 ms for each call.
All processes shared three cores of a machine with a load average of 35 to 80. No run lasted an hour; the size is level from 150 s on.

| | Before | Run 1, 330 s | Run 2, 210 s |
|---|---|---|---|
| Journal, at most | 3.4 GB after an hour | 183 MB | 184 MB |
| Creation of a record, p99 of each 30 s | | 49 to 102 ms | 68 to 191 ms |
| The client's CPU time for a request, with the archiver | | 0.7 ms | 0.8 ms |
| First commit after a kill of all replicas | 210 s | 22 s, with 339 MB | 6.2 s |

Run 1 went on with an outage of the store of 150 s, in which the journal grew to 273 MB. The archiver then gained only about a second each second, and the restart came before it had caught up.
In four of those seven intervals, p99 was 0.2 to 4.6 s. The machine's load was then near 80, and whether that or the backlog caused it was not determined.

In the simulator, 7,200 unkeyed streams during an outage of 30 minutes all started within 800 ms, and each was billed once afterwards. 500 seeds of random faults, with those of the object store, had no violation.
