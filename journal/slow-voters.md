# Keyed requests in an overloaded fleet

## Problem

In [the fleet's run](time-breakdown.md), 3% of keyed calls met the entry's timeout at 9,000 requests/s, and 20% at 27,000. They ran again, and the throughput fell.

## Method

The simulator has no CPU time, so a temporary patch gave it some. Each callback of a router cost 120 µs, and a loop ran its due callbacks in iterations.
Routers stalled for 15% of the time and journals for 10%, for 55 ms on average and at most 1 s. The fleet was `fleet.toml` with five metros of 160 homes and two routers, an entry, and two retries.
A router then used half of its core at 1x. At 2x it was saturated, like the real ones at 3x.

The simulated store has no batches, so the model makes votes and refusals too costly, and its overload is worse than the real one. Each cell is one run of 10 to 12 measured seconds, and differences of two points at 2x are noise.

## Causes

1. **Admission could not go below the core's capacity.** Its floors, 32 starting requests and 60 a second, admitted about 85 a second with a loop that lagged by 100 to 270 ms. The real routers accepted 83. A request's votes were outside that window.
2. **The two voters were the first two by hash,** unless one had been late in the last 5 s. In an overload all had, so every key asked three.
3. **A late vote made the next one draw another router,** which first needed a dial, and so was late too.
4. **A retry in another metro committed and prefilled before it learned the votes.** Most duplicates were of that kind. [K1020](bugs/K1020.md) is the other.

## Changes

| Each row adds to the previous | 1x: keyed calls that timed out | 2x: clean, unkeyed and keyed | 2x: keyed calls that timed out |
|---|---|---|---|
| Before | 3.2% | 15%, 3% | 35% |
| The voters' rules below (the run at 2x lasted 4 s, and had 16%, 4% and 42% before) | 2.2% with the next row | 18%, 5% | 32% |
| A request counts as starting work until its votes are in | 2.2% | 30%, 10% | 19% |
| Instead: the floors fall to a quarter while the loop lags by 25 ms | 2.1% | 37%, 21% | 15% |
| Both | 2.3% | 37%, 25% | 12% |
| The floors recover in 5 s, not in 1.4 s | 2.1% | 38%, 29% | 9% |
| **They fall only beyond a lag of 60 ms** | **2.0%** | **35%, 24%** | **12%** |

The last row gives up some of the gain. With 25 ms, real routers at half a core had limits of 18 to 25 after brief lags on shared cores.
At 2x the checker's violations fell from 62 to 8, and the duplicates among them from 6 to 0. A second seed had 39%, 26% and 13%, with 8 violations and one duplicate.

The voters' rules:

- A router keeps links to two routers of each metro, and asks the one whose recent votes were quicker, unless it is silent. Of a key's three voters it asks the two quickest. At 1x, dials fell from 63 to 10, and the votes for a key from 2.5 to 2.2.
- The third voter is asked sooner than after 0.2 s if the answer is nearly due. Without that, 2.3% and 10% timed out instead of 2.1% and 9%.
- A forwarded request's search ends sooner by the expected time of its votes. If too little remains, it gets 429 at once. That made no difference in this model, where the owner is as slow as the voters. With two slow voters alone, a test has over two thirds of the calls refused at once.
- A marked retry reads the votes during its search, for up to 0.25 s, and attaches to the request that they name.

## What failed

| Option | Result |
|---|---|
| Refuse a committed request when the entry gives up its call, and free its votes | At 1x on slower cores, 77% of keyed streams were clean instead of 81%, and 94% were served instead of 97%. The retry otherwise attaches to that request, without a commit, a vote or a prefill. So only a grant without a commit is stopped |
| Fixed floors of 12 requests and 30 a second | As good at 2x, but 1.3 points more refusals at 1x |
| Let the entry wait beyond 0.8 s for the votes | Rejected on paper. It acknowledges a request late, which weakens P4 |

## What remains

Half of the calls that still time out at 1x wait longest for their own metro's commit. At 2x the limit still overshoots for about 3 s, because a stream's cost follows its admission.
