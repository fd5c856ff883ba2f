# Epochs for journal writes

## The problem

A router sends a write to the next replica when the first is slow, so a write has several copies. A replica whose disk hangs keeps its copies, and forwards them when it recovers.
Most writes require a revision of a key that they change, and so apply once. The others were stopped by a guard that a timer removed:

| Write | Guard | Lifetime |
|---|---|---|
| A creation | The record, and then the outcome | 120 s, 30 s in a large journal, or the tenant's retention |
| A claim written without a read | The claim | 120 to 540 s |
| A conversation's copy | A delete's block | 600 s |
| The first heartbeat, a receipt, a delete's block | None | |

An independent model-run test hung the leader's fsync for 135 s, and 13 of 400 finished requests ran again ([K1201](bugs/K1201.md)).

## Options

| Option | Result |
|---|---|
| Longer timers | No bound is safe, and the journal's size grows with the timer. Not built |
| The adopter asks the archive whether a record has an outcome | Adoption would need the object store, and claims and copies would need fixes of their own. Not built |
| A write requires that the store's revision is below a bound | No new keys. But revisions rise by about 5 a second in an idle journal and by over 1,000 in a busy one, so a bound that admits a slow commit keeps an idle journal's guards for an hour. Not built |
| One epoch for the metro, replaced with the journal's clock | A router of 0.9.0 that advances the clock would not replace it, and a rolling upgrade would stop all expiry. Not built |
| One epoch key for each session | Each replacement would fail the creations in flight. Not built |
| Two keys for each session, replaced within the heartbeat's transaction | Built, and it failed: see below |
| **Two keys for each session, replaced by a write of their own** | Chosen |

## The design

`journal/epochs.py` has it. An epoch is a revision of a key, so it never returns, even if a late copy of a replacement creates the key again.

- `EpochStore` wraps the router's store, and adds the latest epoch to each put that would not otherwise apply only once. A new writer gets that without asking.
- A creation keeps the epoch of its first try. With a new epoch for each try, an owner whose replies are lost could create the request again after another router had finished it.
- Whoever deletes a guard first calls `end_older_epochs`. It deletes the older epochs of ended sessions, and waits for those of live ones.
- On a full disk no router can replace an epoch, and only the deletion of guards frees space. After 3 s of that, `end_older_epochs` deletes live sessions' epochs too, and a router takes a new one before its next heartbeat.
- The first heartbeat requires an epoch that its router has just created, and that the session's end deletes.

An epoch lasts 6 to 7 s, and a write has at least 3 s of it. A creation is refused after 1.5 s anyway.

## What failed

The first version replaced the epoch in the heartbeat, which saves a write. But then only the first of a heartbeat's tries applies, and the tries are what keeps the session of a router with slow replies alive.
With replies 2.5 s late, that router lost its session 29 times in `test_every_request_ends_while_the_journal_is_slow`, against none before.

Deleting every older epoch at once, without waiting, would be simpler. One tenant with a retention of a second would then fail all routers' creations in flight, once a second.

## Limits

- Deletes without a condition have no epoch, so that they work on a full disk. Each of them names keys that are never written again.
- The registry's cache is filled before a session exists. Its writes require the revision of its head or of its writer's key.
- An epoch bounds the time from a send to its commit. A router that pauses between a read and the write that follows from it needs a condition on what it has read.

## Checks

`simulate-faults` holds a copy of each write for 20, 180 or 700 s in an eighth of its seeds. With the product code of 0.9.0, seed 23 reported `revived_request`, and seed 163 the `spliced_text` of [K1200](bugs/K1200.md).
