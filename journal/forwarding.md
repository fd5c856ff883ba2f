# Forwarding between metros

## Problem

Customers call one URL, and a request could use only the metro that it entered and that metro's neighbours.

## Decisions

**The table is a set of routings that merges by union.** A single versioned value fails when two operators write the same version:
two metros each own a key, and neither lists the other as an earlier owner. With a union, the common earlier owner passes each
routing to the other side before it answers "absent". The registry's replication is not used for it, because there the last writer wins.

**A metro settles at once if it holds no key.** Otherwise a new fleet would ask 29 metros for each keyed request for hours, and one
metro's outage would stop all keyed traffic.

**Busy replies suppress only the second choice.** Skipping the first choice too would send a tenant's conversations away from their
caches after one refused long prompt. The price is that overflow pays two hops. The alternative was not measured.

**The first read confirms the ID.** It needs no message of its own, and overlaps the prefill.

## What failed

Of the first 80 random-fault seeds with forwarding, 4 failed. After two fixes, 3 of 77 did.

| First version | Failure | Now |
|---|---|---|
| The call carried the request's age and the round trip | A call that a partition delayed started 2.6 s after its arrival, with a deadline of 0.86 s | Replies carry the owner's monotonic clock, and the arrival time is sent on that clock |
| The last refusal went to the client | A 429, although a silent router had started the request | 503 after any silence |
| An owner waited 5 s for the confirmation | One seed of 10,000: a partition of 8 s failed a request whose client had its ID | It waits 30 s, as for any reader. The first version of that kept the previous phase's timeout, and failed 24 seeds |
| Only silence ended a call | A dial, a version exchange and a repeat's lookup together took over 3.8 s | The whole hop is due after 1 s. With 1.4 s, one seed of 603 relayed a busy reply after 1.1 s |

Removing the condition on the table's revision makes `test_forwarding.py` find a key that ran twice, so that test does reach the race.

## The hop's cost

`one-url.toml` against the same metros with their own traffic, seed 9101, one run each:

| Clean share | One URL | Own URLs |
|---|---|---|
| Real processes, 1x | 99.40% | 99.79% |
| Simulated, 1x | 99.70% | 99.82% |
| Simulated, 1.7x, worst phase | 99.03% | 99.45% |
| Simulated conversations at 60/s | 64.3% | 65.5% |

The hypervisor withheld 146 core-seconds during the first real run and 9 during the second, so their difference overstates the hop by
an unknown amount. Router CPU per request rose from 11.0 to 14.1 ms. The simulations predate the last changes of placement.

## Not built

A client could name the next metro in a new key when its owner is down. Until then such a request gets 503.
