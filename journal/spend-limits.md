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

Admission knows neither an answer's length nor whether its client will stay. Every guess failed on one side.

| Option | Result |
|---|---|
| The mean output, as in release 0.9.0 | 38.4 cents under a limit of 5 |
| The worst case, and every unread answer until it expires | It kept the bound, but refused 8 of 24 calls under a limit of $10 ([K1720](bugs/K1720.md)), and blocked tenants at 0.1% and 0.04% of their limits ([K1722](bugs/K1722.md), [K1723](bugs/K1723.md)) |
| Six times the output so far, and only keyed unread answers | 190% and 330% of the limit in two tests ([K1269](bugs/K1269.md), [K1014](bugs/K1014.md)), and refusals from 15% on ([K1823](bugs/K1823.md), [K1665](bugs/K1665.md)) |
| A fetch reserves when it is delivered | Not built. At the limit it must be refused until the month ends, which outlasts the retention. That breaks P2: a fetch works for the retention |
| Billing no more than the limit | Not built. Late fetches would be free without a bound, and their homes unpaid |
| Ending a stream with `finish_reason: "length"` | Not built. A client would take a cut answer for a whole one |
| **The owner decides before the outcome's commit** | 90 to 110% of the limit for a burst that would cost 400%, and no refusal or stop at 87% |

**Why a request must be able to fail.** Suppose that every admitted request completes, and that a tenant below 90% is always admitted. A burst of answers of unknown length is then admitted whole, and costs any amount.
Likewise, each committed answer can be fetched and billed, so unread answers above a tenth of the limit force either a refusal below 90% or an excess. P1 allows an explicit failure, and P2 binds only what was committed. So both decisions belong before the commit.

`router/limits/running_costs.py` makes them:

- **Output.** Twice a second, an owner reports each request's output and 2 s more, beyond its reservation. The reply has the fleet's use. A request stops if the limit would be used up even without it, so a sole request finishes.
- **That excess belongs to the period of the outcome,** and the reservation to that of the admission. In one period, a long answer counted twice for up to 75 s, which would now stop others.
- **Unread answers** all count. Once they hold a tenth of the limit, a request whose client has left ends as cancelled. An owner adds its own answers of the last 90 s to the fleet's sum, so a burst can keep a tenth for each router.

A request no longer reserves its whole context from 90% on. That would put the use far above the limit, and so stop every long answer at 90%.

## Measurements

These are single runs of independent model-written reproductions, with real routers and fake engines on one machine.

| Case | Limit, in cents | Billed by 0.9.0 | Billed now |
|---|---|---|---|
| The kill of a router | 4 | 8 | 4 |
| Late fetches of keyed streams | 10 | 20 | 1 |
| Long answers | 5 | 38.4 | 6.4 |
| Old holders with an upgraded coordinator | 10 | | 10 |

`tests/simulator/test_spend_conservation.py` checks both sides with random traffic, restarts and outages.

## Costs

- A request without a low `max_tokens` can fail at the limit, and one whose client has left can lose its answer. Release 0.9.0 promised that neither happens.
- Reservations count in full. So requests with a high `max_tokens` that hold the whole limit stop a long answer, although less is billed.
- After a router's crash, its requests' excess counts twice for about 80 s, and its lease is unusable ([K1663](bugs/K1663.md)).
- A coordinator writes to the journal when a lease grows, and about every 15 s for a limit that is in use. A tenant without a spend limit causes no write, and one attribute read for each request twice a second.
- Retryable refusals for bursts that are large against the remainder ([K1664](bugs/K1664.md)).
- A partition still gives each side the remainder ([K910](bugs/K910.md)).
