# The object store

**Problem.** A restore of the journal moves time back, and deletions and revocations were stored in the journal that it rolls back. Each router kept
logs of them on its own disk as a repair, and those were lost with the router (K91, K166, K478, K509). Text also made etcd large: a cold start took 210 s at 3.4 GB.

**Decision.** One store for the fleet that is never rolled back, with five operations and no unconditional write.

| Option | Result |
|---|---|
| S3 through obstore | Chosen for a fleet. One wheel without dependencies, asynchronous, with conditional writes |
| obstore's `LocalStore` as the embedded default | Rejected: it never syncs, and has no compare-and-swap |
| A second SQLite file | Chosen for one machine. Reads have their own threads, so a paused writer blocks only writes |
| A fleet-wide etcd group, or PostgreSQL | Rejected unbuilt: both need backups, and a restore moves time back again |

## What the interface hides

- A retried create conflicts with its own first try. `create_object` and `replace_object` read the object after a conflict, and succeed if it has their data.
  So two writers of equal bytes both win, and an object that elects a winner needs a nonce.
- S3 answers 409 while another conditional write is in flight, and that write may fail. A conflict after which the object is unchanged is therefore an outage, not a loss of the race.
- obstore raises the same exception for a missing key and a missing bucket. Only `NoSuchKey` counts as absent.
- Without explicit credentials, obstore asks the cloud's metadata address. The configuration requires a file and an endpoint.

## Where the atomicity check runs

`bootstrap` runs on a replica's machine. Giving every replica the store's credentials only for that check would let a stolen replica read the whole fleet's archive.
So `bootstrap` checks where the machine has them anyway, and the check that cannot be skipped is the routers': the `identity` object is created only after it has passed.

## What failed

- The first check required an answer for each racing writer. SeaweedFS 4.18 makes the losers of one path retry a lock once a second, so some exceeded the 5 s timeout, and an atomic store was refused.
- Tolerating those timeouts left creations queued in the server, and one followed the check's delete. The losers take 2.6, 5.2 and 7.8 s, so the check now has 48 races of two writers instead of 8 of four. No call times out, and it takes 4 s instead of 10.
  A timeout now counts as a loss. The check takes 9.5 s there.
- SeaweedFS stalls its second write until 15 s after its start. We took that for the growth of its volumes, but limiting it to one volume changed nothing. The test's server waits for two writes.
- `await anext(stream, default)` raises `SystemError` on obstore 0.12's empty listing. `async for` works.

## The review of the design

An independent model-run review attacked the design before it was built. `tests/models/` has its explicit-state models of the registry log, both claim protocols,
the archive and billing. With all rules none has a violation, and omitting any one of 42 gives one. They model the design, not the code.

## The effect on the main job

`hearthline bench scenarios/realistic.toml --seed 9301 --homes-per-process 25` on 32 AMD EPYC cores, alternating release 0.8.0 with commit 963631dd, which has the archive, the registry log and votes on the embedded store:

| | 0.8.0 | 963631dd |
|---|---|---|
| Clean, % | 99.83, 99.84; 95.65 in a run that was invalid, because the hypervisor withheld a core | 99.83, 99.84, 99.82 |
| Router CPU, ms a request | 6.28, 5.87; 7.07 | 6.29, 5.99, 6.96 |
| etcd and supervisors, CPU seconds | 707, 668; 589 | 653, 639, 660 |

Each valid run completed all 48,026 requests, and no run had a violation.

## Policy, identity and bounds

| Objects | The policy permits |
|---|---|
| The metro's own directories, and `checks/` | Get, put and delete |
| `claims/homes`, `releases/` | Get and put |
| `identity`, `registry/` | Get, and put only with `If-None-Match` |
| The bucket | List |

The default file is `object-store.db`. It lies beside an SQLite journal, in the state directory of `hearthline up`, or in the `state_directory` of a fleet

An empty or foreign store would answer that every object is absent. So a store has a random ID in the object `identity`, and each journal records that ID at its first use.
While the two differ, a router treats the store as down and logs both. It compares them at most every 10 s.

Without the permission to list, S3 answers 403 for an absent object, which counts as an outage.

| Limit | Value |
|---|---|
| A call, with its retries | 5 s, and 1 s more for each 2 MiB |
| Calls of one router | 128 running, 4,096 in all. Further ones fail at once |
| An object | 64 MiB |
