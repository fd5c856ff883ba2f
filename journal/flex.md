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

## Long prompts beside a batch

With the journal's stalls removed, 0.7% of a soak's streams were still late, nearly all with about 4,100 tokens. Such a prompt needs 0.45 s on an RTX 5090 and 0.65 s on a 4090, and 55% of them took a 4090.
A GPU with flex work cost up to 0.75 more, in a unit of one late first token, so the search preferred a free GPU with a real risk of being late. Both terms now fall with the square of the prompt's size, to 0 at what a mean GPU computes in 800 ms.

The simulated runs have 100 homes, lines of 1,000 tokens and two seeds, with about 4,400 streams each. The real ones are single runs of the soak at half size on 16 cores. Their first row is from earlier runs, with faults or slower routers, so its rate of lines is no comparison.

| Option | Simulated: clean | First token p99, ms | Flex: GPU time | Real: clean | Lines a second |
|---|---|---|---|---|---|
| Before | 99.70, 99.59% | 740, 751 | 57.9, 57.5% | About 99.3% | 225 to 240 |
| No cost for letting GPUs drain | 99.66, 99.89% | 755, 738 | 47.2, 49.9% | | |
| **Long prompts pay nothing** | 99.70, 99.89% | 730, 727 | 57.2, 60.7% | 99.72% | 284 |
| And short prompts pay for a fast GPU | 99.59, 99.77% | 747, 753 | 48.1, 47.6% | 99.19% | 281 |

The last row was a wrong guess: it was to keep the fastest GPUs free, and made chat later. We did not trace why.
The cost is more interruptions of long documents. In `flex-documents.toml` at a quarter of its size, with one seed, chat rose from 99.34 to 99.60%, while the waste rose from 6.1 to 6.8% and flex tokens fell by 17%.
