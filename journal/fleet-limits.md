# Limits for the whole fleet

**Problem.** The only limit was requests per second, and each metro applied it alone, so 13 metros admitted 13 times as much. [docs/accounts.md](../docs/accounts.md#rate-and-spend-limits) has the result.
Spend limits have since got [their own ledger](spend-limits.md). The figures for spending below are from before that.

## Design

One router in each metro, the holder, decides from a lease. It reports what was used and offered to the tenant's coordinator, which divides the remainder by demand. This deleted the permit that passed through six classes, and the routers' broadcast of request counts.

| Option | Why not. None was built |
|---|---|
| A fixed share for each metro | Refuses a tenant below its limit as soon as its traffic is uneven |
| Every metro runs the whole bucket, and subtracts the others' use | Right on average, but 13 bursts alternate with 12 s of refusals. It needs messages between all pairs |
| Every router holds a lease, without a holder | Brings back a burst for each router ([K248](bugs/K248.md)), and five times the renewals |
| Spending from the usage log alone | It lags by a request's duration and about 4 s, in which a small limit is spent several times |
| Each metro publishes its month's costs as an object | 60 metros would each read 6 million sums |
| A bucket of one minute, as OpenAI's headers suggest | Admits twice the limit in the first minute. A sliding window allows the same burst, and never more than the limit |

- **Shares below one request** are rounded by a random threshold in each lease. Rounding up would admit one request for each metro at once.
- **While the remainder is ample, leases overlap or are equal,** so traffic below the limit is not refused for being in the wrong metro.
- **The owner corrects a reservation,** because only it sees every outcome. The request carries the reserved output, and the rest is recomputed.
- **A coordinator stores its windows in the journal** ([K1287](bugs/K1287.md)). Holders also tell a new one the last total, since it may be in another metro.
- **A reached spend limit is a hint in the registry,** since a metro that has never seen the tenant must refuse without asking. Any router can write it, so the first lease overrides it.
- **Only the logs make a spend refusal final** ([K985](bugs/K985.md)). The estimate refuses as early as before, but retryably, which lasts about 4 s.
- **In a partition each side elects a coordinator.** Dividing the limit instead would refuse tenants below it whenever a metro is down.
- **A batch's lines use no rate limit,** or they would starve their tenant's chats.

## Each change by itself

`scripts/limits-benchmark`: 13 simulated metros, 60 ms apart, for 60 s. The figures are the billed share of the limit, for seed 1 unless they are a range.

| Case | Before | Cause and change | After |
|---|---|---|---|
| A rate per second, offered twice | 92% | Small shares went unused, and the full bucket lost its refill. The ledger keeps 1.5 s more | 103% |
| The coordinator restarts; a limit per minute | 151% | The new one spread the total over 60 s, so a burst expired early. Leases now carry the first and last expiry, and a lost report is repeated | 102% |
| The same for spending, through 4 metros | 130% | The first poll removed reservations that the logs did not have yet. It now waits for a minute | Below 110% |
| 1,000 requests/s for 3 s against a spend limit | 143% | Guess: the average of the demand lags. Predicting from the latest report helped only in part | 99 to 142% |
| The same | 99 to 142% | Short outputs finish first, so their mean was too low. It counts once 90% have finished | 65 to 93%, and the rest is still available |
| Retryable refusals before the final one, offered twice | 173 | A remainder below one request took many rounds to reach a lease. It was made final. Now only one below half of a request is ([K1009](bugs/K1009.md)) | 35, before that change |
| The coordinator restarts; limits per minute and on spending, three seeds | 102 to 112% | It took the larger of two counts, where it must add them ([K1005](bugs/K1005.md)) | 100 to 104% |
| A coordinator's CPU, with 2,000 tenants above their limit in all 60 metros | 25% of a core | Each renewal summed all holders. The sum is reused for 1 ms per holder | 5% |

The last row is from `scripts/accounts-benchmark coordinator`, and leaves out the links. No run had more than 13 metros, or many limited tenants on real routers.

## The mechanism and its accuracy

A request reserves its prompt's estimate, and the mean output of recent requests (256 tokens until most have finished) or a lower `max_tokens`. Its outcome corrects that. A running request is never stopped.

A limit of requests per second allows a burst of one second's requests plus one. A model without a price counts only against rates.

In each metro, one router decides for the tenant, from a **lease**: its share of what remains. So a request waits for one call within its metro, and never for another metro or the object store.
That router renews the lease every 0.5 to 2 s with the tenant's **coordinator**, the first router of a metro that the tenant's name selects. If that metro does not answer, the next one takes over.

After two idle minutes, a metro starts without a lease. For about half a second it then has the limit divided by the number of metros, and at least one request.
A larger first burst gets `rate_limit_exceeded`, which the SDKs retry.

One tenant sent through 13 metros for a minute. Each range is the billed share of the limit, over the four kinds of limit and three runs.

| Command | Case | Share |
|---|---|---|
| `scripts/accounts-benchmark fleet`: real routers on one machine, fake engines | Five times the limit | 99 to 101% |
| `scripts/limits-benchmark`: simulated, 60 ms apart | 0.7 times the limit | No refusal |
| | 1.2 to 10 times the limit | 100 to 104% |
| | Five times, and the coordinator restarts | 100 to 110% |
| | Five times, and a partition into two sides | 156 to 195% |

| Situation | Most that is used |
|---|---|
| Normal | The limit, one request for each metro, and what running requests produce beyond their reservations. A rate per second allows one burst in each metro, and the tenant repays it |
| A partition | The limit on each side. For spending, each side has what remained at the cut |
| A burst through idle metros | Almost twice a limit per minute ([K1662](bugs/K1662.md)) |

If the deciding router does not answer within 0.1 s, a standby decides, and after another 0.04 s the entering router. Each can then admit a burst.
