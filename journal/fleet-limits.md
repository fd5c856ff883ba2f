# Limits for the whole fleet

**Problem.** The only limit was requests per second, and each metro applied it alone, so 13 metros admitted 13 times as much. [docs/limits.md](../docs/limits.md) has the result.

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
- **A coordinator keeps nothing on disk.** Holders tell a new one the last total, and it polls the month's costs from each metro's meter.
- **A reached spend limit is a hint in the registry,** since a metro that has never seen the tenant must refuse without asking. Any router can write it, so the first lease overrides it.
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
