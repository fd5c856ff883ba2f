# Idempotency keys are decided by votes

## Problem

A key was stored in the metro that the routing hash named. So its location depended on the first message and on the weights, which caused [K12](bugs/K12.md),
[K13](bugs/K13.md), [K202](bugs/K202.md) and [K419](bugs/K419.md). A keyed request could not use another metro, and got 503 while its own was down.

## Options

In both designs, the tenant and the key select the metros. The running metro commits the claim with the record, and proposes it during the prefill.

- **One home:** one metro decides. Commit 1aad4485 has it, with `scripts/compare-claims`.
- **Votes:** two of three metros decide. This was chosen, because a metro's outage then costs keyed requests no more than others.

`scenarios/key-faults.toml` has an entry and three metros, 75 requests/s, and keys on half of them. A metro loses a third of its servers, then is killed for 12 s, then is silent for 12 s.
These are the clean shares of unkeyed and keyed streams in each phase, simulated, for three seeds together. A phase has 2,100 to 3,500 streams of each kind.

| | No fault | A third of a metro | Metro killed | Metro silent | Keyed errors after retries in the last two |
|---|---|---|---|---|---|
| Release 0.8.0 | 99.95%, 99.95% | 99.75%, 99.75% | 96.6%, 81.2% | 96.1%, 83.3% | 1,093 |
| One home | 99.91%, 99.86% | 99.60%, 99.61% | 96.5%, 80.3% | 95.8%, 82.0% | 1,109 |
| Votes | 99.95%, 99.81% | 99.64%, 99.72% | 96.4%, 96.2% | 95.8%, 96.0% | 222, against 207 unkeyed |

The errors that remain are streams that were running in the failed metro.

On real processes, the same scenario ran with a quarter of the homes and load, on three cores, alternating. All six runs are invalid by the testbed's rule: the restarts saturated the cores.
The third run with votes was saturated for 42% of its time, and the others for about 15%.

| Errors after retries while the metro was killed or silent, of about 550 each | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One home: unkeyed, keyed | 16, 91 | 21, 115 | 10, 109 |
| Votes: unkeyed, keyed | 15, 18 | 19, 19 | 83, 170 |

The cost was measured without faults: one router and one replica in each of the four metros, 22 requests/s on three cores, three runs of 30 s each, of which two were invalid. The CPU times include idle work.

| | Clean | Median first token, ms | Routers' CPU per request, ms | Journals' CPU per request, ms |
|---|---|---|---|---|
| No keys | 98.9 to 99.7% | 367 to 383 | 16.6 to 17.8 | 24.5 to 26.5 |
| All keyed, one home | 98.3 to 99.3% | 379 to 390 | 19.7 to 21.2 | 31.4 to 33.7 |
| All keyed, votes | 97.6 to 98.7% | 398 to 404 | 23.4 to 24.6 | 38.0 to 41.1 |

So votes cost about twice as much as one home: three remote reads and writes instead of one. At this rate no commits share a batch, so the cost at the peak should be lower. That was not measured.
A keyed request still commits before its grant, as before.

The code's size decided nothing. The designs differ in four lines, because they share the rule for recovered journals below.

## Decisions

**Unanimity replaces a scan.** A voter that has lost its journal must not count. A sole home would then have to scan every other metro for its keys. Instead, a claim also wins if every
metro has it. The metro that runs a request always has its claim, and rebuilds that from its own archive. The same rule covers a fleet of two, a lost metro and the first table.

**The metros maintain the voters in the object store, not in the registry.** A change needs two facts that only a metro knows: that its journal exists, and when its earlier claims expire.
One object with compare-and-swap has both, so no operator has to end a change or an upgrade.

**A key is free again only on the word of its request's metro:** the request was refused for good, or is gone after its retention. So a stored claim may outlast a short retention, and needs no renewal while a request runs.

## What failed

| First version | Failure | Now |
|---|---|---|
| Any caller could use unanimity | The property test found two winners: a caller with an earlier list of metros did not ask the one that had run the request | A recovered voter refuses callers with earlier lists |
| A request without a result ran on, for its repeat | In the upgrade test, it kept its metro's vote, and the key of the earlier request stayed split | It is refused, and its votes are freed |
| A split gave the new request's votes to the older one at once | By reasoning: a repeat could win for the new request meanwhile | Votes move only after the refusal's commit |
| A recovered journal settled as soon as it had no claim | A later restore returned claims that nobody asked for ([K419](bugs/K419.md)) | It waits 26 hours |

## A day of claims

At 150 keyed requests/s, a metro stores up to 600 claims/s, or 56 million. As journal keys they would take several gigabytes. Each claim moves to the object store within 10 minutes,
and leaves three bytes of its hash and one that names its object. By calculation, that is 225 MB with votes in a large fleet, and 56 MB for one metro alone. No run has filled the filter.

A filter in the object store would make a restarted router depend on it. One filter for each period would need a read of each.

## Open

- A router that dies between a refusal and the withdrawal of its votes can leave a key split, with 503, until it expires. So can an adopted request that never had its election, during a change of voters or after a restore.
- The rebuild reads every log entry since the backup, and writes each claim alone. On an empty journal after a day at the peak, keyed requests could wait for it for an hour.
- Asking the third voter only after a failure would save a third of the cost.
