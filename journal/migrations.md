# Migrating the journal

## Problem

Three releases stored data in two journal formats, and the code to share a journal with them was in 84 files. Format 3 changes every value's checksum,
the outcome, the bill and the registry. All old data must open whole, and only one package may know the old formats.

## Decision

`hearthline.migrations` converts the journal in place, in the first upgraded router. A wrapper around the router's `Store` withholds every result until the format
of that cluster ID is current, so no other code has a format check, and a restored old backup needs nothing extra.

- **Format 3 has its own key prefix, and a step moves entries.** A transaction puts the new keys and deletes the old ones, on condition of their revisions.
  So the remaining old keys are the progress, and a crashed migration simply runs every step again. A first draft stored a step number and a cursor; both became unnecessary.
- **One migrator at a time.** Each write is conditional on the revision of the `FORMAT` key, which a takeover rewrites.
- **The target is what a commit writes.** A migrated outcome gets a bill and a queue entry, and the archiver moves it like any other.
- **The tests' oracle is the release itself.** `scripts/record-release` saves a killed state directory, restarts the release on a copy, and records its answers and bills.

## Stopping old routers

0.7.0 and 0.8.0 have no check for a later format. They treat an undecodable value as damage and repair it.

| Option | Result |
|---|---|
| Keep the key names, and rely on the new checksums | Rejected on reading the code: an old router would fail every running request as corrupt, and rewrite the clock |
| An undecodable `registry` key | Stops 0.6.0. A starting 0.7.0 or 0.8.0 refuses keys, but a running one writes its cache back and serves |
| A `generation` key that names another metro | Only 0.8.0 reads it, and only after a change of the cluster ID |
| A `registry-head` whose `entry_count` is -1 | Both divide by zero within a heartbeat, and exit. Chosen, with the `registry` key for 0.6.0 |

The exit's message is poor, but nothing else reaches a running router of those releases. The separate prefix makes it safe that they run for some milliseconds first.
Routers of format 3 read `FORMAT` every 5 s, so the next format needs no such trick.

## Old replicas

The first version migrated as soon as a router started. A test that restarted three machines in turn, as `push --restart` does, lost outcomes within 10 ms of the migration's end:
a supervisor of 0.8.0 found compressed values without its checksum, and overwrote them on every member. A supervisor's status now names its format, and the migration waits for all of them ([K740](bugs/K740.md)).

## Alternatives

| Option | Why not |
|---|---|
| A command that copies to the object store and bootstraps an empty journal | Loses unfinished requests, needs an operator for each restore, and repeats the archiver |
| Convert each value when it is read | The old formats would stay in the live paths |
| Only 0.8.0 as a source | A user of 0.6.0 would have to run two releases. The other formats cost about 40 lines |

## Old backups

| Case | Rule | Why |
|---|---|---|
| The metro's log is ahead of the backup | Drop its requests | The log has billed them, and the archive has those that were not erased. A first draft kept the outcomes, which revives deletes that no router's log still has. The price: a journal that is lost within minutes of its migration loses the outcomes that were not yet archived |
| The metro was never upgraded | The log gets the backup's journal ID, a later cursor continues after its batches, and nothing else of it is billed | The export no longer searches its file for repeats. Billing too little is the safe side |

The migration writes the archiver's position. Without one, the archiver would take every bill for a backup's, and discard the outcomes that are older than the longest retention.

## Costs

The wrapper costs one future and two callbacks for each transaction. The package has 1,800 lines, against an estimate of 300, which covered only 0.8.0 and a drained metro.

## Serving during the migration

The first version converted everything before any router served. It did 1,200 outcomes a second, so an hour at 300 requests/s meant 15 minutes without the metro.

| Option | Result |
|---|---|
| Convert several pages at once | Not built. Each outcome is three puts on three replicas, so it would still be minutes |
| Write the outcomes straight into the archive | Not built. It repeats the archiver, and decoding a million outcomes takes over a minute by itself |
| Serve, and give 503 for an old ID until its turn | Every running conversation would stop for minutes |
| **Serve, and convert an outcome when it is read** | 41 s, of which 36 s are 540,000 claims. The rest took 607 s in the background |

The wrapper around the store sees each read of an outcome, so still no other code knows the old format. The archiver waits for the end. That keeps three things as they were:
a bill marks an outcome as converted, the old usage batches precede the log's fence, and a backup from the middle is not yet superseded. Such a backup is migrated without serving, like any other.

Claims cannot be converted on demand, because a new claim's key is a salted hash of the old one's. They are the next thing to shorten.

The large run also showed that all converted outcomes had one second in the archiver's queue. etcd would have visited a million keys for each page, and timed out. They are now spread over an hour of past journal time.

## What a migration does to each kind of data

| Data | Afterwards |
|---|---|
| Outcomes and conversations | Kept for an hour from the migration, or for `retention_s` if you have set it |
| Unfinished requests | Adopted. Those of a restored backup give 410 |
| Idempotency keys | A repeat still attaches to its request |
| Usage | Each record that was not acknowledged is exported once. A later delivery still raises an open bill |
| The registry | Imported into the fleet's log. A revocation always wins |
| Deletes and revocations in a router's `witness_directory` | Each router uploads them at its next start, and removes the files |
| A corrupt value | Its request gives `internal_error`. Corrupt usage is kept under the prefix `3:corrupt/` |

A migration starts only once every replica is upgraded and running, and the object store answers. It never starts on another metro's backup.
Until then it changes nothing, old routers keep serving, and the upgraded router logs `journal is refused` with the cause.

Routers of earlier releases exit on a migrated journal, whether they were running or start later. Those of 0.7.0 and 0.8.0 print a `ZeroDivisionError`.
A router also exits on a journal of a later release, and names that format.

The restore of an earlier release's backup is migrated too, but the metro serves only after its last outcome.

With an hour of outcomes at 300 requests/s, half of them keyed, the routers were ready after 41 s, and the last outcome was converted 10 minutes later. Of 50 calls/s meanwhile, 99.9% of the streams were clean, and a fetch of an old outcome took 124 ms at the median.
That is one run of `scripts/archive-benchmark --old-journal-s 3600 --requests-per-s 50 chat+keyed+chat+keyed+fetch:300` on eight shared cores.
