# A one-way path from submission to grant

## Problem

A submission entered `RouterService` six times, through the forwarder and back. Rate limits were refunded in four places. A request's class was five flags that each module combined again.
The driver had 638 lines, decided four timeouts itself, and searched the JSON body for bytes, which caused [K557](bugs/K557.md).

## Decision

- `Submitter`, `TenantLimits`, `Forwarder` and `LocalSubmitter` each call only later ones, and the import contracts enforce that. `RouterService` only binds their methods for the API.
- `RequestPolicy` is derived from the stored flags instead of being stored, so the journal's format does not depend on it.
- `PromptFeatures` is stored with the prompt. Recomputing it would make each adoption decode its body.
- Every timeout of a request is a transition on `Tick`. Where a decision needs the fleet or a budget, an effect asks and an event answers, as `TakeHedge` does.
- The effects are split by their target: the search, the node and the journal. They share a `RequestContext` and not the request, so `Close` breaks the only reference cycle.

## Cost

`scripts/core-benchmark` at 150 requests/s on an AMD EPYC, both variants side by side, in ms of CPU for a request:

| Run | Before this change | With it |
|---|---|---|
| 1 | 3.45 | 3.47 |
| 2 | 3.22 | 3.14 |
| 3 | 3.24 | 3.21 |

That is equal within the benchmark's 2%.

## When a keyed request is granted

With an `Idempotency-Key` the grant waits for the commit, so that a repeat starts no work. If one replica's data and the routers' memory show the key as new, a call that no SDK has marked as a retry waits only for a third of its first token's slack, at most 150 ms, unless the journal has stalled.

## What runs once for each request

The goal was 600 requests/s on a saturated core, or 1.67 ms each, against 3.2 ms. A router of a metro at 1.9x took 6.3 ms.

### The account

A signal on every 400 µs of the thread's CPU time recorded the Python stack, with no Python code of its own. That still adds a quarter at 114 requests/s on this VM (an AMD EPYC), and the columns include it.
Both are `scripts/core-benchmark` at commit 0d35f1d9, in µs for each request.

| Step | 114/s, half keyed, three replicas | Saturated, no keys, one replica |
|---|---|---|
| The call's head, the gate and its task | 295 | 132 |
| Validation, normalization and the prompt's hashes | 398 | 231 |
| Admission, and the request's objects | 390 | 171 |
| The key's check, with its stale read | 300 | |
| The record and its claim, until they are queued | 265 | 125 |
| The outcome and its bill, until they are queued | 308 | 201 |
| The journal's batches, and reading etcd's replies | 486 | 216 |
| Confirmations | 285 | 68 |
| Acting on a commit's result | 266 | 85 |
| The response's head and end | 218 | 150 |
| Ticks of requests; receipts | 62; 78 | 51; 24 |
| **These steps; the whole router** | **3,350; 6,360** | **1,450; 3,190** |

The rest is the search, the links and the event loop. At 50 requests/s, half keyed, a request makes 1,930 Python calls and has 6.5 tasks, 20 futures, 6 encodings of stored values and 2.2 compressions.
At 114/s it makes 1.4 calls to etcd: 0.39 batches, 0.38 confirmations, 0.48 stale reads and 0.13 for maintenance. **A call costs the router about 0.5 ms, whatever it carries.**

Release 0.9.0 made 1,780 Python calls. The difference is the metering of CPU time and memory, epochs, and more exact bills. It also had no confirmations of receipts ([K1940](bugs/K1940.md)).

**The roofline.** On the saturated core the interpreter has 2.04 ms, the kernel and libc 0.66, and msgspec, zstd, OpenSSL, uvloop and protobuf 0.49. With an interpreter that costs nothing, the core would serve 870 requests/s.
For 600, the interpreter may take 0.52 ms, which is a quarter. If all steps of the table cost nothing, the rest would allow 575.

### Each change

Each figure is one side-by-side run of 10 to 16 s with 500 ms chunks. The same pair of variants differed by up to 2.5% between runs.

| Change | Router's CPU time | Result |
|---|---|---|
| One stale read for the keys of 50 ms, which an offer can start earlier | -6.8% at 114/s, half keyed. Stale reads fell from 0.46 to 0.21 | **Kept** |
| That, and the next three rows | -1.1% and -3.5% there; -6.0% saturated, without keys | |
| Records and outcomes are encoded when their batch starts | In the profile, `encode_value` went from 211 to 181 µs, and saturated from 194 to 144 | **Kept** |
| A confirmation reads each key once, and a reply's writes are not decoded | From 411 to 334 µs in those two modules, with fewer stale reads | **Kept** |
| No tick before the first token is due, and one a second for a blocking call too | 15 ticks instead of 68 for a blocking call of 13 s; 3.9 instead of 4.4 for a stream | **Kept** |
| No confirmation of receipts | 0% at 130/s without keys, and -2.5% for etcd. Confirmations fell from 0.21 to 0.12 | **Kept** |
| A creation may wait 50 ms times the core's load | At 130/s: -3.5% half keyed and -3.4% without keys, with a sweep as rare as among five routers. About 0% with a single router's sweeps | **Kept**. The median first token moved by -2 and +3 ms |
| The same with 75 ms | -2.5%, and -12% for etcd instead of -5% | Not kept, for the first tokens of short prompts |
| The same for forwarded keyed calls | In the simulated test of [K1083](bugs/K1083.md), 7 to 10 calls met their entry's timeout instead of up to 8 | Not kept |
| Parsing, admission and the search in separate iterations of the loop | -4.7% and +1% saturated | Kept only together with batched input and output ([router-cpu.md](router-cpu.md)) |
| As an upper bound: the etcd client without timers, hedging, the confirmation's second task or the check of the cluster ID | -2.5% | So it was not rewritten with callbacks |
| Building protobuf messages from dictionaries, or from a template | 0% and +19% in a loop | Not kept |
| zstd's level -1 | A third less time for 4 KB in a loop, and 45% larger values | Not kept |

A keyed write still leaves before its early grant, unless the queue is stalled: it waits for at most three quarters of the grant's wait.
Otherwise more routers would die with a generation that has no record.

### Rejected on paper

| Idea | Why not |
|---|---|
| Register a key with another router only when its early grant is due. That call costs both routers about 0.25 ms for each request | A first call with much slack would stay unregistered, and its concurrent repeat could start a second generation |
| Send the confirmation together with the commit | It must read at the revision before the batch, which only the reply tells |
| Let protobuf merge a reply's entries into one list | Entries would be matched to reads by their keys, so a damaged key would look absent |
| Let the routers archive in turn. The archiver adds 1.4 ms to each of its router's own requests at 1.9x | Each pass saturates its router for as long as before |

### Wrong guesses

- *Tasks and `asyncio.wait` are the journal client's cost.* The bound above has 2.5% for them. The write to the socket alone takes 120 µs of a batch.
- *Creations with little slack start most batches.* With a single router, sweeps, the clock and the archiver's barriers start four in ten.
- *The first run's -6.8%.* The profile explains about half of that.

### What stands in the way

The goal is missed. These changes add up to about 7% at 114 requests/s with keys, and 6% on a saturated core. **That is a sum of the rows above:** no run has compared all of them at once, and none was a whole metro.
The last saturated runs, before the links' input was batched, took 3.16 to 3.21 ms, or about 315 requests/s. Responses and blocking calls were not timed on real processes.

No line of these steps has over 2.2% of the time, and the largest is zstd's. The journal's calls are about a sixth of a router at 114/s, and each remaining kind keeps a promise:
the stale read keeps a repeat from starting work, the batch precedes its grant, and the confirmation is the second replica's.
