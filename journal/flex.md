# Flex work beside chat

## Problem

Documents beside chat at 1x should get 60% of the GPU time, and preemption should waste under 5% of it. They got 52%.
Figures are simulated unless they say otherwise.

## The measurement

- Chat alone uses 78% of the GPU time at small batch sizes, and needs 20 s to vacate GPUs. That was most of the 30 scored seconds.
  `flex-documents.toml` now scores 80 s, with that transition and the whole reclaim. Homes without power are 6.5% of its GPU time.
- The load generator polled each queued document every 1.5 s instead of every 30: 505 fetches/s beside 75 chat requests/s.
- A run's decode time is spread evenly over its duration, so the shares of a full fleet add up to 101%.

## Letting GPUs drain

No GPU is idle, so flex gains only if chat uses fewer. The occupancy cost sent chat to the emptiest of its GPUs, which therefore never drained.
An offer now also costs 2 × `PREEMPTION_WEIGHT` × the sampled GPUs' share with flex work / (1 + used slots)². On 400 homes, with a fresh seed:

| | Flex: GPU time | Wasted | Flex: output tokens/s | Chat: clean | Per token p99 |
|---|---|---|---|---|---|
| No reclaim, from 25 s after the first document: before | 57.1% | 0.2% | 9,609 | 99.83% | 27 ms |
| After | **61.0%** | 0.1% | 11,297 | 99.69% | 29 ms |
| `flex-documents.toml`: before | 53.6% | 5.4% | 6,903 | 99.64% | 27 ms |
| After | 53.6% | 6.2% | 7,642 | 99.51% | 29 ms |

On real processes, 60 homes on 4 cores gave flex 58.0% with 5.3% wasted, and chat 97.9%, in one valid run with the reclaim.

The reclaim causes nearly all of the waste. A document decodes between other documents' prefills for up to a minute, and a cut loses all of that.
[Limiting it](prefill-scheduler.md) costs more than it saves. On 100 homes, one or two seeds each:

| Option | Result |
|---|---|
| No occupancy cost | 3 to 4 points more, but chat fell by 0.25 to 0.55 points |
| Half of the chosen weight | The same share, and 6% fewer flex tokens |
| 0.4 / (1 + used slots) | 71% instead of 55%, with 3% wasted and 8% more GPU time for the same batch |

Share is a poor measure, since it also rises when flex gets slower GPUs. On 200 homes, a `PREEMPTION_WEIGHT` of 0.5 or 1 changed it by under half a point.

## Deadlines

20 homes, chat at 1.5x, and 30 flex requests/s with a deadline of 5 s:

| Cause | Change | Before | After |
|---|---|---|---|
| Journal time advances in steps, so requests started up to 1.6 s late | A pull checks the router's own clock. Adopted requests still depend on journal time | 59 late starts | 0 |
| The estimate of the wait assumed that flex gets every slot | It uses the share of the tenant's requests that still wait | 1,136 of 1,806 accepted and then failed | 66 |

## Crash suspects

A flex reservation precedes the choice of its request, so it could not say whether that is a suspect. Bystanders then met the crashing request again, and failed.
Now every reservation counts as a suspect until its grant says otherwise. Rejecting the grant instead would cost two journal writes for each try.

A tenant's crash budget refused only new requests, so each request of an accepted backlog could crash engines. The backlog now waits while the
tenant is blocked, and second tries go first, because only they use up the budget. A home whose engine crashed repeatedly takes no flex work for up to 40 s.

## The example

`scripts/flex-benchmark`, real processes on 4 cores, one run each: 5,000 documents completed through a reclaim in 109 s with `asyncio.gather`, and in 132 s
in background mode with a router killed. All 1,060 and 1,288 of 1,289 chat streams were in time.
