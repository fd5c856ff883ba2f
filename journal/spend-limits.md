# Spend limits that are conserved

**Problem.** In release 0.9.0 a spend limit shared the [leases of the rate limits](fleet-limits.md). A reservation was an estimate that lapsed with time or with its router, and leases overlapped. So a kill, an outage or a burst billed a limit two or three times, and long answers eight times.

## Design

Every nano-USD of a limit is in one of four states: counted by the metros, reserved at a holder, leased, or free. No timeout frees one.

- **A reservation belongs to a period,** and is stored in its request's record. After 45 s the coordinator settles a period: it replaces the holders' sums with those of every metro's log, journal and running requests.
- **A holder reports its whole state,** so a lost or repeated report changes no sum.
- **The coordinator writes its ledger to the journal before a lease grows.** All leases together are at most a third of the remainder. That of a failed holder counts as spent until its periods are settled.
- **A holder without a lease** has a tenth of the remainder, divided by the metros. The registry has the remainder, and is updated whenever that has fallen by a quarter.
- **A metro that does not answer keeps its last costs,** also once it is declared lost.

[docs/accounts.md](../docs/accounts.md#rate-and-spend-limits) lists what a request reserves.

## What a request reserves

Three goals conflict: a running request is never stopped, the limit is never exceeded, and a tenant far below it is never refused. A router cannot know an answer's length when it admits the request.

| Option | Result |
|---|---|
| The mean output, as in release 0.9.0 | 38.4 cents under a limit of 5 |
| The worst case, and every unread answer until it expires | Built first. It kept the bound, but refused 8 of 24 calls under a limit of $10 ([K1720](bugs/K1720.md)), and blocked tenants at 0.1% and 0.04% of their limits ([K1722](bugs/K1722.md), [K1723](bugs/K1723.md)) |
| Stopping a request at the limit, or refusing a late fetch | Not built. Either breaks the promise of an acknowledged request |
| **A low `max_tokens` in full, else an estimate that grows with the output, and the worst case from 90% of the limit on** | 6.4 cents under the limit of 5, and none of those refusals. [K1269](bugs/K1269.md) and [K1014](bugs/K1014.md) remain in part |

## Measurements

These are single runs of independent model-written reproductions, with real routers and fake engines on one machine.

| Case | Limit, in cents | Billed by 0.9.0 | Billed now |
|---|---|---|---|
| The kill of a router | 4 | 8 | 4 |
| Late fetches of keyed streams | 10 | 20 | 10 |
| Long answers | 5 | 38.4 | 6.4 |
| Old holders with an upgraded coordinator | 10 | | 10 |

`tests/simulator/test_spend_conservation.py` checks both sides with random traffic, restarts and outages.

## Costs

- A coordinator writes to the journal when a lease grows, and about every 15 s for a limit that is in use. A tenant without a spend limit causes no write.
- Retryable refusals below the limit: for 80 s after a restart ([K1663](bugs/K1663.md)), and for bursts that are large against the remainder ([K1664](bugs/K1664.md)).
- A partition still gives each side the remainder ([K910](bugs/K910.md)).
