# Spend limits that are conserved

**Problem.** In release 0.9.0 a spend limit shared the [leases of the rate limits](fleet-limits.md). A reservation was an estimate that lapsed with time or with its router, and leases overlapped. So a kill, an outage or a burst billed a limit two or three times, and long answers eight times.

## Design

Every nano-USD of a limit is in one of four states: counted by the metros, reserved at a holder, leased, or free. No timeout frees one.

- **A reservation belongs to a period,** and is stored in its request's record. After 45 s the coordinator settles a period: it replaces the holders' sums with those of every metro's log, journal and running requests.
- **A holder reports its whole state,** so a lost or repeated report changes no sum.
- **The coordinator writes its ledger to the journal before a lease grows.** All leases together are at most a third of the remainder. That of a failed holder counts as spent until its periods are settled.
- **A holder without a lease** has a tenth of the remainder, divided by the metros. The registry has the remainder, and is updated whenever that has fallen by a quarter.
- **A request that its lease would refuse below the limit** waits up to 0.4 s for the next ones ([K1664](bugs/K1664.md)).
- **A metro that does not answer keeps its last costs,** also once it is declared lost.

[docs/accounts.md](../docs/accounts.md#rate-and-spend-limits) lists what a request reserves.

## What a request reserves

Admission knows neither an answer's length nor whether its client will stay. Every guess failed on one side.

| Option | Result |
|---|---|
| The mean output, as in release 0.9.0 | 38.4 cents under a limit of 5 |
| The worst case, and every unread answer until it expires | It kept the bound, but refused 8 of 24 calls under a limit of $10 ([K1720](bugs/K1720.md)), and blocked tenants at 0.1% and 0.04% of their limits ([K1722](bugs/K1722.md), [K1723](bugs/K1723.md)) |
| Six times the output so far, and only keyed unread answers | 190% and 330% of the limit in two tests ([K1269](bugs/K1269.md), [K1014](bugs/K1014.md)), and refusals from 15% on ([K1823](bugs/K1823.md), [K1665](bugs/K1665.md)) |
| Billing no more than the limit | Not built. Late fetches would be free without a bound, and their homes unpaid |
| Ending a stream with `finish_reason: "length"` | Not built. A client would take a cut answer for a whole one |
| Stopping requests once the reservations reach the limit | A router's restart stopped 26 of 30 requests, with 15% of the limit billed ([K1990](bugs/K1990.md)) |
| Cancelling a request without a reader once unread answers hold a tenth of the limit | It cancelled keyed calls that a router's kill had broken, and calls whose earlier answers were all fetched ([K1991](bugs/K1991.md)) |
| **Stopping requests once the known costs reach the limit, and counting only keyed unread answers** | 90 to 110% of the limit for a burst that would cost 400%, and no stop at 96% through restarts, kills and pauses |

**Why a request must be able to fail.** Suppose that every admitted request completes, and that a tenant below 90% is always admitted. A burst of answers of unknown length is then admitted whole, and costs any amount.

Likewise, each committed answer can be fetched and billed, so unread answers force either a refusal below 90% ([K1665](bugs/K1665.md)) or an excess ([K1014](bugs/K1014.md)). Only a failure before the commit avoids both. But a keyed request must run to its end, and an owner cannot tell a closed stream from a lost forwarder. So the limit [decides before the commit](#decisions-before-the-commit), and only a keyed answer is counted without a bound.

`router/limits/running_costs.py` reserves the output:

- Twice a second, an owner reports each request's output and 2 s more, beyond its reservation.
- That excess belongs to the period of the outcome, and the reservation to that of the admission. In one period, a long answer counted twice for up to 75 s.

## What may stop a request

The ledger's sum is an upper bound, which suits a retryable refusal. A stop is irreversible, so `router/limits/known_costs.py` keeps a lower bound beside it.

- **It adds to one poll's bills and unread answers the requests that still ran 2 s after that poll.** None of them can be in that poll. The highest sum over the recent polls counts, which covers the delay from an outcome to its bill. A poll of all metros also lowers the earlier ones, since a delete frees an unread answer. Only the coordinator's clock is used.
- **From 90% of the limit on, an owner reports the real output of each request that has outgrown its reservation,** by reservation ID. Once the upper bound reaches the limit, it reports every open stream, with a lower bound on its prompt. So an adopter's report replaces its predecessor's. An entry lapses after 1.5 s, and an owner whose session may have ended sends none.
- **A finished request keeps its cost** only if it has completed, had an open stream, or was ordered for later.
- **It is only in memory.** A new coordinator, a lost report and a router of release 0.9.0 can only lower it.
- No request without an open stream stops. It would be free, so routers that decided at once stopped all of them ([K1994](bugs/K1994.md)). Of a closed stream, only the relayed output counts ([K1993](bugs/K1993.md), [K2514](bugs/K2514.md)).
- **No request fails until some output has outgrown its reservation.** So a tenant that always sets a low `max_tokens` keeps the guarantee of release 0.9.0, also when its limit is lowered.
- A stream stops if that sum reaches the limit even without it, so a sole one finishes.

## Decisions before the commit

Three rules must hold: the limit is kept, a tenant below it is admitted, and every completion can be fetched (P2). So whatever commits as a completion counts in full until it is billed, expires or is deleted. The limit acts only before that commit.

- **An answer without an open stream** asks the tenant's coordinator: a long one from 90% of the limit on, and any other once the upper bound has reached the limit. That admits it if the known costs are below the limit, and adds its cost to them. Otherwise it commits as a failure with the limit's code. One router decides in order, and such an answer counts in no known cost while it runs. So none fails because of another that is then free ([K1994](bugs/K1994.md)). Blocking calls, background and flex requests, batches' lines, conversations' turns and streams that wait for a validation all take this path.
- **Whatever else bills such output asks first too:** the cancel of a background request, and a stream that opens late ([K2510](bugs/K2510.md)).
- **A stopped Responses stream sends the items that its first tool call held back,** without their `done` events. So its counted output is billed, like that of any stream ([K2381](bugs/K2381.md)).
- **An answer without a client or a key** would hold part of the limit for up to 30 days ([K1722](bugs/K1722.md)). It commits at once only while at most 5% of the limit is unbilled. Otherwise it stays in `AWAITING_READER`, and its node keeps the output. A fetch or a resume commits it, and the usual 30 s without a reader cancel it. A client cannot tell that from a slower GPU, so a wrong guess breaks no promise, unlike the immediate cancel of [K1991](bugs/K1991.md). An answer with over 400 bytes for each token, as with `top_logprobs`, waits only in the router's memory, because 16 MiB of unconfirmed output make a node refuse work. Committing it at once blocked a tenant ([K2513](bugs/K2513.md)).
- **Unknown means complete.** After 1 s, and with a coordinator of release 0.9.0, the answer is committed and billed.

| Option | Result |
|---|---|
| Commit the answer, and withhold it with 409 until the limit is raised (commit bbc4c6e8) | It kept the limit for blocking calls and late fetches, and destroyed no answer. But it was an exception to P2, and each late fetch read its bill. It could not cover batches' lines, turns or streams after a tool call: 80 cents were billed under a limit of 20. Removed |
| Withhold late fetches of keyed streams too | It ended [K1665](bugs/K1665.md), but a key exists to recover an answer after a network's failure |
| Deliver a late fetch at the limit, and bill nothing | Not built. A tenant sets its own limits, so it could fetch any answer for free |
| Always wait for the reader | Not built. A tenant far below its limit would lose the late fetches that others have |
| **Decide before the commit** | Eight answers of 30 cents under a limit of 100 are billed 120 as blocking calls, background or flex requests, turns or lines. Four complete and four fail |

Long answers can use what other running requests have reserved. These simulations have a limit of 200 cents. In the second, the reserved requests outlast the long ones.

| Option | Blocking calls | Streams |
|---|---|---|
| A request within its reservation is neither counted nor ended | 280, 352 | 280, 352 |
| It is counted, and only long answers end | 240, 328 | 257 to 271, 338 |
| **It is counted and ended like any other** | 200, 232 | 220, 217 |

## Measurements

These are single runs of independent model-written reproductions, with real routers and fake engines on one machine.

| Case | Limit, in cents | Billed by 0.9.0 | Billed now |
|---|---|---|---|
| The kill of a router | 4 | 8 | 4 |
| Late fetches of keyed streams | 10 | 20 | 1 |
| Long answers | 5 | 38.4 | 6.4 |
| Old holders with an upgraded coordinator | 10 | | 10 |

`tests/simulator/test_spend_conservation.py` checks both sides with random traffic, restarts and outages.
In 48 further simulations with a mix of all request kinds and up to three kills or pauses, with cancels and late streams, no limit was exceeded by more than one request for each metro. Whenever a request had failed, the whole limit was billed.

## Costs

- Once an answer has outgrown its reservation, any request of that limit can fail at it. Release 0.9.0 promised that this never happens.
- An answer that fails at its commit was computed for nothing, and its home is not paid.
- Near a limit, a long answer without a stream waits one round trip to the coordinator.
- Unread answers without keys can hold about 5% of a limit, which then gives retryable refusals. Beyond that, such an answer is cancelled if its client stays away for 30 s. Release 0.9.0 completed it if the generation ended sooner.
- A stop follows the limit by up to about 2 s, whose output is billed ([K1269](bugs/K1269.md)).
- From 80% of a limit on, each router with a running request renews a holding.
- After a router's crash, its requests' excess counts twice for about 80 s in the upper bound, and its lease is unusable ([K1663](bugs/K1663.md)).
- A coordinator writes to the journal when a lease grows, and about every 15 s for a limit that is in use. A tenant without a spend limit causes no write, and one attribute read for each request twice a second.
- Retryable refusals for bursts that are very large against the remainder ([K1664](bugs/K1664.md)).
- A partition still gives each side the remainder ([K910](bugs/K910.md)).
