# One signed log for the registry

## Problem

Each metro had a writable registry, and wall clocks merged the copies. Every bug in that area had one of three causes:

- No order between metros: K206, K402, K167. Two sources for one setting: K463.
- A restore rolled back the store that held the revocations: K166, K100.
- Whoever could write a journal could write every metro's registry: K38.

A metro that copied 100,000 tenants also refused valid keys with 401 for 40 s.

## Decision

One log of create-only objects, a cache of it in each journal, and a copy in each router's memory. `tests/models` checks the rules below on a small model, with disputes and confirmations as they are built. It has no clock, and one fault in each run.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where is the order decided? | By `create_object` of entry N | A fleet-wide etcd needs backups, which bring K166 back |
| What makes an entry valid? | Only its bytes and the registry before it | With today's trust list, a new reader skips what a since-revoked signer had revoked |
| Who signs? | An Ed25519 key derived from the admin token, listed by the root | A key file for each operator is a second secret to hand out, and `curl` could not use it. A key derived from the token's hash is known to every router |
| How is a lost reply repeated? | The command sends the same signed bytes. They apply at their number or never | A table of command IDs grows without bound |
| Snapshots in the store? | None. Segments of 1,000 raw entries save the calls, and every entry is still verified | A signed snapshot lets its signer drop a revocation |
| An operator's entry with a wrong chain hash? | The log is disputed until the next valid one. Routers with a cache keep serving | Stopping the reader, as first planned: a stolen router tells a command a false position, appends the result, and halts the log before its own revocation |
| When is a key unknown? | A poll reached the log's end within 3 s. A command returns only when each metro's routers have its entry | A poll for each unknown key makes the API's gate asynchronous, and lets anyone drive calls to the store |
| How does a metro confirm? | It writes the cache, and calls each router. One that does not answer stops serving within a session's timeout, because heartbeats read the cache's head | |
| Form of the cache | Pages of 2,000 rows, and the raw entries since | A key for each row: a million etcd keys. Raw entries only: a signature check for each at every start |
| An exact snapshot without a pause | Pages of the live tables, and then the rows that changed meanwhile | A copy of the tables blocks the loop. A lock delays revocations |
| The store loses entries | Routers mirror the signed bytes, and a command puts them back, last first ([K621](bugs/K621.md)) | A second log from one router's tables: they are unsigned, and every cache and new reader would need a rule for trusting that log. An automatic repair: a router that is behind would continue the shorter log |
| Fleets without a signer list | Only the root's key signs, so `up` needs no list. A fleet with issuers must run `sign-tokens` once | Routers kept every scope at first, which left K38 open by default. A token's hash does not give its public key, so existing files could not be converted. Binding a key at a token's first use lets a thief bind each unused token |

## Measurements

Measured with `scripts/operations-benchmark registry` and `new-metro`, in one run each. The whole cluster shared three cores of a busy VM, with the embedded store and 30 streams/s.

| Tenants and keys, one to four | 100,000 | 1,000,000 |
|---|---|---|
| A restarted router is ready | 2.2 s | 8.2 s |
| Its memory | 110 MB | 471 MB |
| The journal's size | 7 MB | 59 MB |
| A new key works on the metro's other router, median | 27 ms | 29 ms |
| It works in a metro that no command has called, median | 0.23 s | 0.34 s |
| A page of 1,000 keys, median | 14 ms | 17 ms |
| A metro without a cache has read the log, from entries of 1,000 changes | 1.8 s | 16 s |
| First token's p99 while the keys are added | 80 ms | 106 ms |

A metro without a cache verifies every entry, so 100,000 entries of one change each take it 33 s.

Release 0.8.0 took 10.1 s and 245 MB to start with 100,000 tenants of one key each, and 40 s to copy them to another metro.

- The first version encoded a snapshot's last pages, the rows that had changed meanwhile, in one step. While a million rows were being added that blocked the router for 0.3 to 1.0 s, and 18 to 21 of about 4,500 streams were refused.
  We first suspected the garbage collector and the resize of a dictionary, which take only 80 and 110 ms. With one page for each step, no stream failed, and the slowest first token took 149 ms.
- With a million rows, the loop's longest pause is 8 ms while a snapshot is written, 54 ms while one is loaded, and 103 ms while the log is replayed.
- A read of 32 entries at once failed as a whole if one call did. It now keeps the entries before the first failure.
- 100,000 single entries take 256 calls with segments, and 23 s of CPU time. A million would take about 5 minutes, which only a metro without a cache pays.

## What remains

- A metro that cannot reach the store accepts a key that was revoked meanwhile. The alternative is to stop serving.
- A stolen router can write its own metro's cache until its revocation, which makes routers rebuild that from the log. It can overwrite the log unless the bucket's policy forbids it.
- An overwritten entry and a false position together end a dispute for a reader without a cache, which then lacks that entry. The command fails, because the other routers see a dispute. The store's policy forbids the overwrite.
- A router keeps each revoked key's hash, so that no import or `--key-hash` revives it.

## Signers and outages

| Signer | May sign |
|---|---|
| An admin token in the signer list | The changes of its scope |
| A router | Enrolments, certificates and quarantines of its own metro's homes. Its quarantine of a neighbour's home applies only in its own metro. Also the hint that a spend limit is reached |
| A tenant's admin key | That tenant's projects, keys and own limits. The router to which the key was sent signs with it |
| The root | Everything else. Any router may append the trust lists and the signer list that it has signed |

Every router verifies every entry, and skips one whose signer lacks the right. The **signer list**, `signers.json`, names the admin tokens that may sign.
`deploy generate` writes it for routers and operators. Without a fleet file, `credentials sign-tokens` does.
Until the log has a signer list, only a router that holds the root's key in `[enrolment]` accepts an operator's change, and signs it with that key. That is how `hearthline up` works.

A command that finds its token in the `signers.json` of its `trust_directory` signs on the operator's machine, and sends routers only a stand-in that signs nothing.
Other callers, such as the dashboard and `curl`, send the token itself, so give them a `read` token where that is enough.

The store's policy lets routers only create objects under `registry/`.
A stolen router can still forge its own metro's cache, so after each new trust list, routers that started from a snapshot read the whole log again while they serve.

| Situation | Known key | Revoked key | Unknown key or model | Changes, enrolments and renewals |
|---|---|---|---|---|
| Normal | Served | 401 | 401, 404 | Applied |
| The object store is down, also if routers restart | Served | 401 | 503 `registry_stale` | 503 |
| A router is still loading, or its journal is down | 503, or forwarded | 401 or 503 | 503 | Through another router |
| A router starts on a new or restored journal while the object store is down | 503 | 401 or 503 | 503 | 503 |

- A metro that cannot reach the object store keeps accepting a key that was revoked meanwhile. `key revoke` names that metro and exits 1.
- A restore of a journal undoes no change: its routers read the log before they trust the cache.
- A quarantine applies on the router that decides it at once, and on the others once the object store has it.

`[[tenants]]`, `[models]` and `forwarding_weights` are imported, and are never read from the file again. An import adds only what the registry has never had.
Editing or deleting an entry in a file changes nothing, and a key is imported as revoked if its tenant's keys have been rotated.

Each metro imports once, at its first start. `--allow-import`, of `deploy generate` or `credentials sign-tokens`, permits one more import.
A router that holds the root's key imports at each start and reload. The registry of an earlier release is imported in the same way.
