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
