# The replica supervisor

## Problem

Raft assumes that a disk never forgets. Ours may come back empty or restored from an old copy. Kill
C, let A and B acknowledge some writes, kill both, roll B back and start B and C: they elect a
leader and serve without those writes. With our start rule replaced by "always start", that sequence
lost 61 acknowledged writes on etcd 3.4.23, and the model tests of the rule failed too. Earlier
prototypes lost every such write on etcd 3.5 and on NATS.

## Which replicas may start without a leader

The invariant is that the started voters that lack an acknowledged write never form a majority.
Each supervisor decides for itself (`supervisor/decisions.py`). It announces its start and decides
again, so that two cannot both rely on the other staying out.

| Option | Result |
|---|---|
| Start exactly the most advanced majority | Rejected on paper. If one of them was in the middle of a membership change, it is not a majority of the real voters. Every other replica must also copy the whole database. |
| Start the most advanced disk alone with `--force-new-cluster` | Rejected on paper. Two supervisors that see different sets of four replicas can each found a group, and writes are acknowledged from one disk for a while. Kept as the operator's override. |
| Start all but the least advanced stopped replica | Chosen. If a bad disk lacks a write, every lower log lacks it too, and one of those stays out. Logs that tie for the lead all start, with no copy. |

The first version compared positions only. On five real replicas, three equally stale logs each
considered themselves the least advanced, and 4 of 5 never started. Names now break ties. The safety
property could not have shown this, so the model tests also check liveness.

## Reading a disk

| Option | Result |
|---|---|
| Start etcd alone and read its start-up log, as an earlier prototype did | A started member dials its peers and can vote. Prototypes took 4 to 15 s to restart with 2 to 8 GB. |
| Do that on a copy | Safe only if the copy is also isolated, and it copies gigabytes during an outage. |
| Parse the last two log segments and verify their checksums | Chosen. It only reads, starts no term, and works on a running member too. It depends on etcd's file format, so a test compares its result with etcd's own index. |

## Commit watermarks

The first plan was to compare each disk's revision with the highest that a router acknowledged. That
fails in the case that matters: a replica learns of a commit only with the next message, so after a
crash the last acknowledged write is in its log but not yet in its revision. Finding out would need
an election, which is what the check is meant to permit.

Instead, each request to etcd deletes a unique key that does not exist. The store needed such a
write anyway, to send reads through the log. The key's bytes are in the log entry, so the proof is a
substring search in the verified part of the log. It is unique for each try, because an earlier copy
of a retried request proves less.

No clocks are compared. A router process that has seen any commit started before the majority was
lost, and that commit follows all that its predecessor saw. One that has seen none has no watermark.
A watermark from every router also overrides the ranking rule, which protects against a second bad
disk.

## Rejoining

- The order is: lock, remove the member, move the old data aside, add a learner, catch up, delete
  the `learner` file, promote, delete the old data. If the data moved before the removal, a crash
  would leave a voter without its disk. If the file outlived the promotion, a crash would hide a log
  that had counted towards commits.
- etcd's strict reconfiguration check refuses a new member while any other is down, so two restarted
  replicas of five would block each other. It is off, and the rule is that voters never number fewer
  than the replicas less one.
- `--force-new-cluster` drops the entries after the stored commit index, which lags. The override
  therefore first appends a record that commits the whole log.

## A disk lost during a rejoin

In a group of three, a rejoin leaves two voters. If one of them then loses its disk, one log remains
and no majority can form. The same holds if the disk is old enough to carry an earlier member ID.
Random fault runs found this state, and it used to need the operator.

| Option | Result |
|---|---|
| Run `--force-new-cluster` once the watermark proves the log complete | Rejected on paper. The lone voter acknowledges writes from one disk until a learner is promoted, unless the routers are kept out by some further mechanism. |
| Copy the surviving data directory to the other voter | Rejected on paper, wrongly. It needs a file transfer, and a rewrite of the member ID and of every checksum in the log. |
| Start the lost voter with an empty log under its listed member ID | Chosen for release 0.3, and [since replaced](#copying-a-complete-log). etcd does this by itself for an empty directory and the state `existing`. |

An empty log is only the oldest possible disk, which the watermark rule already admits as long as the
started logs that lack a write are a minority. The empty voter can vote for the complete log and
cannot win. The membership is unchanged, so Raft itself commits nothing until both hold the log.

That start had three more conditions. Every supervisor had to respond. The voters' intact logs had
to be too few, so a disk that could still help was never replaced. A log with the marker was never
replaced, because the membership came from a replica that could still be replaying old changes.

An independent check under load found two ways in which this never finished, with no write lost. etcd
takes a new member's view from the first peer that answers, which could be a half-replayed learner, and
then refused to start; a learner now stops after 3 s without a leader. And voters waited for the more
advanced logs of removed members, which can never run; we then counted those as no log.

Without a watermark we still wait. One log beside an empty disk and a learner looks the same whether
that log is current or a copy from an earlier rejoin, so only the assumption of a single bad disk
would justify a start, and it would then fail silently with no second log to compare.

## Copying a complete log

A third independent check found that five replicas did not recover from three empty disks and one old one.
The guess was right: an etcd without a log takes the membership, and its own member ID, from the running peer
with the lowest URL. When that was the old disk, the empty voter failed with `error validating peerURLs`, or took an
ID that had been removed and exited, for ever. Our first test stalled in 1 run of 3, because the old disk's etcd must
also win the race to start. With that order fixed, release 0.4.0 stalled in 3 of 3.

All three checks' findings have one cause: members with outdated or no state ran during the recovery, and etcd
believes whichever it asks.

| Option | Result |
|---|---|
| Start the empty voters first, or stop the old disk after a timeout | Rejected on paper. It is a fourth special case, and stale logs still vote. |
| Write the empty log ourselves, with the right IDs | Removes this stall, but stale logs still vote. Used for learners. |
| Give a stale log a forged last entry, so that it votes only for the complete one | Rejected on paper. The leader truncates that entry before the log is complete. |
| Copy the complete log's files, and only then start | Chosen. With a watermark no incomplete log starts, so nothing is counted, ranked or announced. |

This also removed a documented exception to safety. Pause C, let A and B acknowledge writes, roll B back, and kill A as B
starts. When C resumed, release 0.4.0 elected it and **lost 80 acknowledged writes**. Now B has them before it runs.

- The source keeps running. Without a leader its database does not change, so files read between two equal
  hashes of bbolt's meta pages are what a crash would leave.
- The receiver verifies every checksum, writes its own member ID, and looks for the marker in the copy itself.
- The copy skips 1,000 terms, since the lost disk may have voted in a term that the source never saw.
- Copying every file made the commonest recovery, by an intact replica that lags, take 11.2 s instead of 5.1 s with
  700 MB (one run each). Such a replica now appends only the missing entries, under Raft's log matching rule.
  That takes 5.9, 5.6 and 5.6 s, against 5.1, 5.2 and 5.5 s for release 0.4.0, run alternately.
- Our first version of that append kept the old disk's commit index. The replica then had every write but ran with
  an outdated membership, and those that copied from it took removed IDs, for ever. **380 random rounds passed with
  that bug, and the independent check found it.** The append now takes the source's commit index, and sources rotate.
- Without a watermark the ranking stays, because a cold start with intact disks should copy nothing. The copy is
  the remedy when it elects nobody: when an old disk has a removed ID, or a learner is counted as a voter.
- An empty disk is now as safe as an old one, so it could recover with a bare majority too. We kept the wait for
  every replica, which makes it rarer that an absent one holds commits that the group discards.

## Removing the fallback for supervisors before 0.5

Release 0.5.0 still started a minority of stale or empty logs while only older supervisors had a complete one. That
path needed a report with the marker and without `can_send_copy`, which no supervisor since 0.5.0 sends. We ran
`plan_start` with and without it on 178,992 combinations of reports for 1, 3 and 5 replicas, and every call, reason and
result was equal. Three things looked like part of the path and had to stay:

- `can_send_copy` in the report. Without it, release 0.5.0 would treat a newer supervisor as an older one.
- The position `EMPTY_LOG`, which a replica also reports during the bootstrap.
- The learner's timeout, because a learner may have been promoted and then needs a copy.

Real groups of three from each release, 0.1 to 0.5, were upgraded one replica at a time, and all at once with and without
a watermark. For 0.1 to 0.4, two upgraded replicas with incomplete logs also waited beside an older one, started no etcd,
and recovered once it was upgraded. None of these 23 runs lost a write.

## A replica that returns with discarded commits

Let A and B commit entries that no router sees. Pause A, roll B back to the routers' last write, and recover with B and C.
When A resumes, etcd answers any append below its commit index with that index, and compares no terms. The new leader
counts this as a confirmation. With 20 such commits and the other followers killed, 15 to 17 writes were acknowledged from
the leader's disk alone, in three runs each of 3 and 5 replicas. We had documented "one disk too few", which is wrong for five.

| Option, all rejected on paper | Why |
|---|---|
| Wait for every replica | A rolled-back log looks like one that lags, so two intact replicas of three could not recover either |
| Pad the log beyond the discarded entries | Nothing bounds their number, and a surviving voter can be elected without the padding |
| Remove the absent members first | The leader accepts writes before the removal commits, and two removals break the rule of one vacancy |
| Change the cluster ID, so that etcd rejects the absent members | The survivors must restart, and the supervisors must agree on one ID without a leader |

The reproduction also found **a loss that we had not foreseen**. If A was elected after the routers' last write, B forgot its
vote too. It had the marker, so it took no copy and skipped no terms, and B and C elected a second leader in the same term.
Raft then treated the two leaders' entries as equal. With release 0.5.0, a voter still had only 13 of 30 acknowledged
keys 45 s later in two runs of three. In the third, a voter stopped replicating and had none.

Every start from disk without a leader now skips terms, and in three runs every replica had all 30 keys. Run alternately
with 0.5.0, a cold start took 1.1, 1.0 and 1.1 s against 1.4, 1.5 and 1.4 s. Restoring a majority took 1.7, 1.5 and 1.7 s
against 1.6, 1.7 and 1.6 s.

- It skips 10 terms. With a copy's 1,000, a forgotten restart and a later copy would reach the same term.
- A start that follows a failed one skips no more, so a crash loop does not accumulate terms.
- Our first version rewrote the segment up to its last valid record, which would have hidden a damaged log from etcd.
  The record is now appended in place, and only over zeros.

## Searching for the other stalls

The earlier random faults had one bad disk in a round, and forced a recovery after 15 s, so they could not find
a stall. `scripts/journal-faults` fails unless the disks themselves are in a documented waiting state. It times
its faults by changes in the data directories, so that they land between a supervisor's steps, and it keeps copies of
the disks from all earlier rounds. `tests/journal/test_recovery_states.py` runs the pure rules in every combination of
ten states for each replica. That model would have missed the first four of these, which depend on etcd or on time.

| Stall in release 0.4.0 | Found by | Fix |
|---|---|---|
| Two empty voters that start at once ask each other for their versions, with no timeout. Four groups of four stalled within 5 tries | Random faults on mixed releases, then a goroutine dump | No etcd starts without a log |
| A paused member delays a rejoin by the same question: 26 s with TLS, and beyond the test's 60 s without | The slowest random round | The supervisor writes the learner's empty log |
| A former leader returns with commits that the group discarded, and stays a voter that never replicates | Reasoning, then a scripted run | A voter that hears its leader and writes nothing is stopped. It had rejoined after 24 s |
| Two full segments of small entries, as after days of little traffic, take 6 to 7 s to parse for each poll. Concurrent polls would exceed their 10 s timeout | Reading, then a synthetic log of 570,000 entries | The result is cached while the log is unchanged, and one parse takes 4 s |
| Without a watermark, four of five replicas elect nobody if one has no log and one has a removed ID | Random faults | It copies the most advanced log |

Release 0.4.0 stalled in 1 of 110 rounds of seeds 2000 to 2005, so such states are rare even here, and a pass does not
replace scripted cases.

The first version of the progress timeout stopped any start that wrote nothing for 20 s. That would have restarted the
source of a long copy, so without a leader it now applies only if etcd does not respond or the members disagree on its ID.

## Which process stands for the replica

Stopping the supervisor would leave etcd serving, so `cluster.json` gives etcd's PID. The supervisor
exits when etcd is killed, the kernel kills etcd when the supervisor dies, and a running voter is
restarted only by the operator's override or when it stops replicating, so the PID stays valid.

## Keeping homes out

We first used the homes' authority with `--client-cert-allowed-hostname`. On etcd 3.4.23 the JSON
gateway then failed the handshake with its own gRPC port, and served nothing. Each metro's journal
now has its own authority, and a supervisor refuses to start with any other kind of credential.

## Evidence and known gaps

docs/journal.md has the timings and the random fault runs. With three replicas on a 1.2 GB tmpfs
that was then filled, all three etcd processes exited; writes resumed, with none lost, once the space
was freed.

- A replica that dies while rejoining holds the only vacancy until it, or a replacement, returns.
- A commit that no router saw can be discarded if its other copies were on bad disks; docs/journal.md states what
  follows. The watermark rule also assumes that the last acknowledged entry was committed in its own term.
- A log that received the last write inside a snapshot does not show its marker, and a learner's log is never a source.
- A source that is still replaying its log can report a removed ID. That copy fails to start, and is repeated.
- Skipping terms does not help if the same disk is lost again, after an election that the source never heard of.
- A recovery took 13.4 s when two supervisors' first poll took about 11 s. Probably a replica was paused between
  its status and its disk report, whose timeout is 10 s. Another run of that seed, 7001, took 19.6 s and kept no logs.
- The random faults pause processes, and do not partition the network. Their databases are small.
- These tests kill processes. They do not drop unsynced writes.
