# The black-box check

## Problem

The storage redesign and the new features had no black-box check: `scripts/check-promises` had not run as a whole since the redesign, and it sent no batch, conversation or priced request.
This is an independent model-run check, by a model that wrote none of the product. [independent-check.md](independent-check.md) has the method and the earlier releases.

## Promises and their checks

Every rule for P1 to P5, keys and bills applies in every scenario. The last column names the scenarios that provoke the promise, or else the project's own tests.

| Promise | Source | Check |
|---|---|---|
| One final outcome, with a router and a majority of intact disks | P1 | `routers`, `stalls`, `disks`, `site-power`, `outages`, `sqlite`, `random`; `scripts/journal-faults` |
| Moved work is neither dropped nor duplicated | P1, P2 | `moves`, `homes`, `graceful-stops`, `ignored-cancels`, `neighbours` |
| No wall clock decides a timeout or a deletion | P1 | `clocks` |
| One attempt in a stream, and the same completion at every fetch and resume | P2 | All |
| The power lease, within 3 s | P3 | `homes`, `managed-engines`, `ignored-cancels`, `old-homes` |
| Busy instead of queued; no late start | P4 | `overload`, `forwarding-overload`, `stalls`, `slow-paths` (loss, without delay) |
| No reading, crashing or starving of another tenant | P5 | `crashes`, `floods`, `full-journal`, `graceful-stops`; foreign calls in all |
| Archived outcomes, usage and deletes survive a journal's loss | storage, journal | `archive`, `restores`, `s3-disks`, `s3-crashes`, `s3-two-archivers`, `s3-random` |
| A delete and `store: false` erase the bytes | storage | `s3-deletes`, and the bucket's search in `s3-*` and `accounts-*` |
| An idempotency key runs once in the fleet | metros | `forwarding-*` |
| A stream through an entry survives its owner | metros | `forwarding-routers` |
| The standby continues a stock SDK's stream | deployment | `accounts-sites` |
| A conversation has each completed turn once, in order, and the engine gets that history | api | `accounts-*` |
| Deleting a conversation, an item or a response erases every copy | api | `accounts-*` |
| Each line of a batch has one result, and exactly the output's lines are billed | batches | `accounts-*`, with cancels. The expiry only in `tests/batches` |
| One usage record, none for a refusal, exported once | billing | All; `random` and `accounts-random` kill the export |
| Costs follow the prices; totals equal the records, and are never partial | billing, accounts | `accounts-*` |
| A home is paid at most the bill, and loses pay only around a fault | billing | `accounts-*` for tokens. Availability and rates only in `tests/ledger` |
| Fleet-wide limits | accounts | `accounts-*` for a tenant's requests per second and spending. The others only in `tests/simulator/test_fleet_limits.py` |
| A new key works, a revoked one does not, and a restore undoes neither | registry, accounts | `accounts-*`, `restores`, `graceful-stops`. Signatures and mirrors only in `tests/registry` |
| A rollout proceeds in phases, reverts, and runs no unsigned code | rollouts | **No black-box check.** `tests/rollouts`, and [the benchmark](rollouts.md#measurements) |
| Chains of `previous_response_id`; a tenant's deletion | api, storage | **No black-box check,** except that another tenant cannot continue a chain |
| Audits, hostile homes, upgrades, `forwarding set --lost`, the 1 hour limit, real engines | several | **No black-box check.** `tests/simulator`, `tests/faults`, `tests/migrations`, `scripts/test-engines` |
| 9,000 requests a second, 800 ms at p99, herding and gray links | README | Not checked here: [fleet.md](../docs/fleet.md), [results.md](../docs/results.md) |

## The new scenarios

The `accounts-*` scenarios run an entry and two metros on SeaweedFS, with prices and a standby for each metro. Beside ordinary streams, clients run batches, write conversations concurrently, delete, query usage, revoke keys and exceed limits.

| Scenario | Faults |
|---|---|
| `accounts-sites` | Each entry router beside its standby; then a whole site is killed, the store is down, a site is cut off, another is killed while the store loses its replies, and a metro's routers pause |
| `accounts-random` | Random faults of routers, replicas, homes, panels, the store and the export |
| `accounts-disks` | Two metros in turn lose every disk of their journals |

`tests/testbed/test_account_rules.py` plants a violation for 27 of their rules. The rules and clients import nothing from the product. The S3 fixture does use the product's S3 client, to list the bucket.

## Findings

| Bug | Finding | Status |
|---|---|---|
| [K1100](bugs/K1100.md) | A keyed turn survived its conversation's delete, and its repeat returned the text | Fixed |
| [K1101](bugs/K1101.md) | Homes were paid for 112,009 output tokens, and tenants billed for 101,904 | Fixed |
| [K1102](bugs/K1102.md) | A turn that got 404 was billed | Fixed |
| [K1103](bugs/K1103.md) | A new key got a final 401 as the object store failed | Fixed |
| [K1104](bugs/K1104.md) | An acknowledged turn failed as `request_not_acknowledged` after its metro's pause | Partly fixed |
| [K1105](bugs/K1105.md) | One forwarded call with a key started several unseen generations, where P2 allows one | Open |

A first run on starved cores also crashed a router, with [K1011](bugs/K1011.md), which had just been fixed.

A cancelled turn's estimated prompt was up to 2.6 times the fake engine's count, and is not limited by the model's tokenizer. The estimate assumes that a tokenizer splits after three digits, and the fake one does not, so this is no finding.

## Runs

All have seed 1, and three cores of their own on a busy 32-core VM. No failed run was repeated on the same product and rules.

The 33 earlier scenarios ran at f65d1ddb. **26 passed, 7 failed, and none was inconclusive.** None lost or changed an outcome, spliced a stream, exceeded a lease, billed wrongly, or refused or started late.

| Failed | Cause |
|---|---|
| `random`, `s3-deletes`, `old-homes` | [K440](bugs/K440.md), for one request each: its router was killed 10 to 50 ms after the reply, so its `store: false` text stayed until the next fetch's minute had passed |
| `homes` | [K404](bugs/K404.md): a continued engine had two moved requests for at most 0.1 s |
| `full-journal` | [K50](bugs/K50.md): for about a second, one router refused four calls of other tenants beside the flood |
| `forwarding-random` | Probably a wrong rule, see below. One SDK call that could retry started two unseen generations, of at most 0.03 s. The record lacks its retries, so K1105 is possible too |
| `s3-disks` | A wrong rule, see below. Its record passes the corrected one |

The others passed: `routers`, `stalls`, `crashes`, `disks`, `site-power`, `managed-engines`, `ignored-cancels`, `moves`, `graceful-stops`, `outages`, `clocks`, `sqlite`, `slow-paths`, `restores`, `archive`, `s3-crashes`, `s3-two-archivers`, `s3-random`,
`floods`, `overload`, `neighbours`, and `forwarding-metros`, `-routers`, `-weights`, `-stalls` and `-overload`.

| Product | `accounts-sites` | `accounts-random` | `accounts-disks` |
|---|---|---|---|
| ce5196b7, b7387a6f (shared cores) | Failed: K1100, K1101, a wrong rule | Failed: K1101 | |
| dc42f4f2, f65d1ddb | Failed: K1102 | Failed: K1103, a wrong rule | Failed on a wrong rule. Its record passes the corrected one |
| c62a89e1 | Failed: K1103, K1104. Three requests were late while processes waited for a core | Passed | Passed |
| 967f6252, with the fix of K1103 | Passed, although K1104 was still open | Passed | |
| 702d498f, with the fix of K1104 | Passed | | |

After each later change of the product, the nearest scenarios ran again. The others did not.

| Product | Passed | Failed |
|---|---|---|
| c62a89e1 | `forwarding-metros` | `forwarding-random` and `forwarding-stalls`: K1105 |
| 967f6252 | `forwarding-routers`, `forwarding-weights`, `forwarding-overload`, `overload`, `routers` | |
| 702d498f | `stalls`, `restores`, `slow-paths`, `moves`, `overload`, `floods`, `forwarding-overload` | |

`scripts/journal-faults` passed at f65d1ddb, and lost no write:

| Options | Rounds | Bad disks | Acknowledged writes | Longest outage | Longest full recovery |
|---|---|---|---|---|---|
| The defaults | 90 | 100 | 133,170 | 10.5 s | 21.2 s |
| `--disk-faults`, seeds 0 to 11 | 180 | 203 | 300,631 | 9.0 s | 20.3 s |

Before all these runs, four scenarios tried the harness on shared cores, at ce5196b7 or b7387a6f. `restores`, `site-power` and `old-homes` passed, and `s3-disks` was inconclusive.
A fifth, `forwarding-random`, failed while its processes waited for a core for up to 7 s: on K1011, time limits, late erasures and one extra generation. Only the crash was traced to its cause.

## Rules that changed after a failure

| Rule | What was wrong | Now |
|---|---|---|
| Runs once per attempt | P2 allows one unseen generation for each call that loses its key, but the record showed an SDK's retries as one call | Each HTTP exchange is recorded and allows one. The guess that a slow reply was a retry is gone. This is stricter than P2 for a generation that starts after its 503 |
| A 503 has a cause | A recovered journal must read its keys' claims from the object store, which was down. Keys resumed 5.9 s after the store | Keyed submissions have the 15 s that fetches already had. That condition was undocumented, and is now in docs/journal.md |
| Billed once, for turns (new) | If the system breaks every call, the `never_fetched` record is due only after the retention | A record is required after a delivery or an append |
| A forwarded stream continues | It was applied to the loss of every disk, which loses running requests ([K6](bugs/K6.md)) | It applies to the same faults as before the new scenarios |

## A second reader of the changed rules

Another model read the changes without running them. It judged the rule for unseen generations and the exemption for lost disks justified by P2 and K6, although that exemption also skips the existing `bootstrap` faults.
It judged two rules weaker: keyed 503s now get 15 s after a recovery, and a turn whose streams all broke no longer needs a usage record. The rules for batches and conversations also exempt a recovery's documented losses.

## Simulated seeds and real engines

`simulate-faults --seeds 0:10000` ran at commit 3f50c837: 9,999 passed, and seed 4627 failed ([K1084](bugs/K1084.md)). That seed passes at later commits only because its random draws have shifted.

`scripts/test-engines` ran at commit a0b4c1b4, in four parts side by side: 1,017 tests passed, 13 were skipped and one failed as expected. The recordings that it rewrote were not committed.

## After the fixes to release 0.9.0

35 of the 36 scenarios ran with seed 31 at 65e7503e, on three cores each. `disks` did not run. No request was lost or spliced, and no lease was exceeded.
Almost every record first failed on a rule that an earlier change had broken without a run. With the corrected rules, 25 pass, 3 are inconclusive, and 7 fail:

| Failed | Cause |
|---|---|
| `stalls` | [K440](bugs/K440.md) |
| `archive` | [K2192](bugs/K2192.md) |
| `forwarding-stalls` | [K2190](bugs/K2190.md) |
| `accounts-disks`, `accounts-sites` | [K2191](bugs/K2191.md), [K1607](bugs/K1607.md) |
| `full-journal` | One 503 for another tenant ([K183](bugs/K183.md)) |
| `forwarding-routers` | The check's HAProxy, see below |

| Rule | What was wrong | Now |
|---|---|---|
| A failure has a cause | A cancel had to precede the engine's last log record, which comes up to 0.1 s before the stop | It precedes the usage record, and the first reply with that outcome |
| Runs once per attempt | A probe with a request's prompt size counted as its generation | Runs that end at a token limit are probes, since no client sets one |
| Erased only after delivery | It required 60 s also with a retention of 30 s, and refused `request_lost` for delivered text after a recovery | The retention ends it sooner, and a recovery may drop only delivered text |
| The check's HAProxy | It answered 503 itself while no router was ready | It then uses the running routers, as the generated configuration does |

A second model read these changes, and judged them justified by the promises.

`simulate-faults --seeds 20000:23000` ran at af15c574: 2,999 passed. In seed 21541, moved requests still filled the six slots 15 s after the faults, so its probes got 429. The rule is unchanged.
Its cause was [K2460](bugs/K2460.md).

At a0797e44, with seed 31, six of the seven failed scenarios passed, and so did `disks`. `full-journal` still failed, on [K2550](bugs/K2550.md).
With seed 41 and four cores at d348913b, `accounts-random` and `forwarding-random` passed, and `forwarding-weights` was inconclusive again: one 503 came while a process waited 2.1 s for a core.

## Release 0.10.0

All 36 scenarios ran with seed 51 on three cores each, beside other work. The `accounts-*` scenarios, `moves` and the four on homes ran at ea1570ef, which has the release's source.
The other 28 ran at d5b78c24, before the last changes to spend limits, drains and trials. **The check did not pass in full:** 31 passed, 2 were inconclusive and 3 failed. No rule was changed.

| Scenario | Result |
|---|---|
| `stalls`, `s3-crashes` | Failed on [K440](bugs/K440.md), for one request each. Its router was killed 10 and 80 ms after the reply |
| `homes` | Failed on [K404](bugs/K404.md), for one request |
| `accounts-disks`, `accounts-sites` | Inconclusive: four late first tokens while processes waited for a core. Both passed when repeated on five cores |

These also ran on the release's source:

| Check | Result |
|---|---|
| `simulate-faults --seeds 50000:60000` | 10,000 passed |
| `scripts/journal-faults --first-seed 600` | 90 rounds with 82 bad disks lost none of 91,318 writes. The longest outage was 5.9 s |
| `scripts/test-engines`, in six parts | 1,319 tests passed, 13 were skipped and 2 failed as expected. Its recordings were not committed |
| `scripts/demo` and the README's example on a fresh clone, and the example after an install from a wheel and from a git URL | Passed |

`scripts/test` last ran on two cores at a0797e44, on a busy machine, and took 82 minutes. `test_starved_journal_wastes_little_work_and_recovers` failed there on two late starts, in a run that it marked as saturated.
It then passed 12 of 12 times on two reserved cores, so its cause is not confirmed.
