# Damaged replicas

## Problem

etcd verifies no page of its database. Release 0.8.0 had a checksum on each value, and seven further mechanisms against a damaged leader's snapshot
([K90](bugs/K90.md), [K282](bugs/K282.md)). Two of them had lost confirmed data themselves ([K489](bugs/K489.md), [K511](bugs/K511.md)).
Three new tests on etcd 3.4.23 all failed on that release:

- One flipped bit in a stored revision makes a serving replica fail a condition that the others pass. From then on it lacks an entry. A router then got a wrong revision,
  a wrong failed condition, an absent key, a short range, and won a claim that was taken.
- A leader whose page has lost an entry, or has a wrong revision, overwrote a lagging replica at a cold start, and both served.

The scan also read every value through the JSON gateway, twice, which took 84 of the 92 s of a cold start with 1.1 GB.

## Two rules

**A result counts once a second replica gives the same.** The second replica reads its own data at the revision before the batch, without values, and the router evaluates
the batch on those rows (`store/etcd/confirmation.py`). On a difference, the transactions run again on the next member. SQLite follows the same rule with a second index.

**etcd loads only a database that the supervisor has scanned.** The scan reads the file (`replica/database_file.py`). It runs before a start, and on a leader's snapshot
between its receipt and its installation (`replica/snapshot_gate.py`). A snapshot also needs the source's hash to equal a majority's, if other replicas serve. That replaces the rejoin's own check.

The first rule needs the second, because a copy of a damaged database would confirm it.

## Options for the results

| Option | Result |
|---|---|
| Confirm only an absent key, before a 404 or 410 | Each caller must remember it, and a wrong revision or a claim stays wrong |
| Repeat the read on a second member, and compare | Keys that change often never agree |
| Read the second member at the batch's revision | A replica that has missed a write is one revision behind, so the other confirms an older state. Now every batch with writes raises the revision, whatever its conditions. That also keeps such a replica from looking like a journal that has lost commits |
| Read at the revision before the batch | Chosen. The second member has nearly always applied it, so the read needs no round of Raft |
| Confirm inside the commit queue | The next batch would wait. The queue takes a future in place of a result instead |
| Confirm only on the configured endpoints | Five tests lost their service: after a replacement or a forced recovery, a router's file can name one running replica. The router now takes the others' URLs from etcd |

A plain stream's record, outcome and receipt are not confirmed if they succeed. For a wrong success, the replica must have missed the write that fenced this router,
through damage to another key of that write, and the router must be alive and use that replica before the next comparison of hashes.

`scripts/journal-benchmark cost` at 300 requests/s, alternately with release 0.8.0, three runs each: a create's p50 went from 25.3-26.1 ms to 23.8-25.3 ms,
and the client's CPU time from 77-101 us to 73-79 us. A paused second replica delays one confirmation by 100 ms.

SQLite's `integrity_check` reads the whole file, and leaves the time between two runs. A check of the neighbours of an absent key finds a damaged key, but no lost cell.
The first version of the second index compared only keys and revisions. A flipped row ID then made a delete remove another key's row.

## Options for the snapshots

| Option | Result |
|---|---|
| Have the running replicas scan before one starts (0.8.0) | It guesses who needs a snapshot, and misses a replica that returns from a pause or a partition |
| Stop an etcd that has been cut off for some seconds | After a pause, the supervisor races with the leader |
| Give a lagging member an unreachable peer URL | Restoring the URL takes a commit, which may need that member |
| Make etcd's snapshot directory read-only | etcd writes its own snapshots there, and exits |
| A proxy on the peer port | Every commit would pass through Python |
| An inotify watch whose signal is SIGSTOP, and whose owner is etcd | The kernel signals etcd in the rename that precedes the installation. That held for 181 of 181 snapshots to a starting replica. But once, after a pause, a copy was installed unseen, and the intact replica was evicted. Probably the thread that got the signal was in an fsync, while the others ran on |
| The same with SIGKILL | Chosen for a voter. The kernel marks every thread before the rename returns. If the file passes its checks, etcd restarts, and the leader sends a second copy |

That second copy, and a learner's, get SIGSTOP and the same checks, so the file that is scanned is the one that is installed. If etcd outruns the signal, its next rename halts it, and the file is checked in place.

## The scan

Reading bbolt's file ties us to a format that etcd does not promise. It is the same from 3.4 to 3.6, and the scan refuses another version.
Through etcd's API, neither a lost entry nor a wrong revision shows, because the API hides the redundancy: the revision under which the tree stores an entry, and the offsets in a page.
In `tests/journal/replicas/test_database_file.py`, each of 600 flipped bits is either found or changes no entry.
Its first version failed on a flipped page ID that named an earlier copy of the same page. The scan now requires every revision since the last compaction.
It also ignored damage to a replaced version, which no read returns. Such a leader passed its scan, differed in its hash, and was refused without end.

A scan of 300 MB in values of 1 KB takes 1.6 s. Most of a cold start is now etcd's three loads of its database, 1.5 to 2 s each.

A running member's file changes during a scan, so the periodic scan first read a snapshot that `etcdctl` had saved. Writing and syncing that copy stalled the log ([K880](bugs/K880.md)).
The supervisor now starts a snapshot call and reads only its first message, which has the root page. Flow control blocks the call, so etcd keeps a read transaction open and reuses none of those pages, and the file is scanned in place.
A call that has ended unnoticed can only cause false damage, so a copy is still made to confirm any. The interval is now 300 times the duration instead of 100, because a scan takes a quarter to half of the time.

What no scan finds is a database that is valid and wrong: an outdated page from before the last compaction, or a replica that has missed a write and has since deleted the damaged entry.
The comparison of hashes finds those, and a copy still counts as no independent vote until it has equalled every other replica.

## A defragmentation just after a start

A defragmentation ends with a rename, so the gate kills etcd for it unless the supervisor has already seen the space alarm. A client that retried at once reached each new etcd before its first status, and the replica restarted without end:
4 of 24 runs of `test_replicas_restart_during_a_space_alarm`. After such a kill, the gate now only suspends etcd for 30 s, as it does during an alarm.

## The rules as built

One damaged replica gives no wrong answer and overwrites no other, by two rules:

- **A router accepts a result only when a second replica has the same data,** and otherwise repeats the call on the next replica. So it must reach two replicas, unless etcd has one voter.
  Only the success of a plain stream's record, outcome and receipt is not confirmed. With SQLite, a second index confirms each key and revision, and a difference rebuilds the file.
- **etcd loads only a database that the supervisor has scanned.** The scan checks the file's structure, each revision and each checksum.
  A leader sends its whole database to a replica that is over 5,000 entries behind. The receiver's etcd is halted until that copy has passed the scan and, if other replicas serve, the leader's hash equals a majority's.

| A replica finds that | Result |
|---|---|
| Its own database fails the scan | It stops voting, archives its data and rejoins. If every serving voter has the same damage, the value is marked as corrupt instead; at a start, that needs an operator |
| The leader's copy fails a check | It refuses the copy, and every other replica scans its own database |
| Its hash differs from a majority's | It stops voting, archives its data and rejoins, if two databases of that majority are independent. A copy is not, until it has equalled every other replica's |
| Its hash differs, and there is no such majority | It keeps its data, and `status` exits 1. If it is starting, it does not serve |

Each value ends with a CRC-32 of its key and itself. With etcd, a damaged entry is read from another replica, or gives 503. If two replicas have the same damage, the value counts as undecodable.
A value that cannot be decoded is logged, and raises the alert `JournalValueCorrupt`.

Only the requests in that value are affected. They fail with `internal_error`, and their usage is kept under the prefix `3:corrupt/` instead of being exported.
A key whose claim is corrupt gets no vote from this metro for 26 hours. A corrupt filter only makes more keys read the object store. A corrupt list of expiries leaves its outcomes in the journal.
Running routers write the registry's cache, counters and sessions again.

A damaged object gives 503 for the requests in it, and is logged with its path. The export reports and skips a damaged log entry.

A router that finds a damaged page in an SQLite journal rebuilds the file, in which that page's values are then corrupt. The journal takes no writes meanwhile,
and needs free disk for two more copies. If the rebuild fails, the router logs an error: restore a backup.
