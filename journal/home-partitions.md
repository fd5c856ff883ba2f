# Placement near capacity: a partition of the homes for each router

## Problem

At 1.9 times the peak, `realistic.toml` was 96.8% clean on real processes (32 cores, seed 9501, one run). Its 90,876 streams had these misses:

| Class | Streams | Cause |
|---|---|---|
| Refused after a search, or slowly by a lagging router | 992 | Most searches of the largest tenant had one round, among GPUs that were full or kept a slot for others |
| Refused at once | 715 | The slot limit of 94%, which each failed search lowered further. Both rows include 114 with `journal_unavailable` |
| Late, over 3,500 tokens | about 990 | 808 of them ran on an RTX 4090, which needs 660 ms beside streams, after 184 ms of placement |
| Late, other prompts | about 210 | Placement and commits |
| Cut by the reclaim | 103 | |

No GPU can start 0.06% of the prompts in time. Meanwhile the RTX 3060s used 62% of their slots, and the RTX 5090s served 6,500 prompts of under 500 tokens.
A simulated search sent 6 to 8 reservations and estimated 40 costs.

The GPUs' limit of 2.08x assumes that long prompts run on RTX 4090s. To start in time they need the RTX 5090s, which are the better decoders. By arithmetic that costs about 4% of the capacity.
Which homes are gray or reclaimed, and the drawn load, move the limit by a few percent more. So some seeds exceed it at 1.9x after the reclaim.

## Method

Figures are from a reduced, uncommitted simulator unless stated. It has the production admission, search, ledger and GPU model, 400 homes with the reclaim complete, and a random delay of 8 ms for each message to a router.
A run scores 16 to 22 s. On 160 overloaded homes it gave 92.3% where real processes gave 93.1%. Differences under 0.2 points are ties, and under 0.4 on an overloaded seed.

## The view of the GPUs

A router caused a fifth of each GPU's changes, and saw the others up to a second later. These rows are seed 1 without the slot limit and the reserves, and all have the new sample and slot price.

| View | Clean | Reservations | Further messages for each request |
|---|---|---|---|
| Pings and replies only | 99.14% | 4.9 | |
| The node reports to every router when a GPU fills, frees a slot or starts a long prefill | 99.63, 99.70% | 3.3, 3.6 | 5.5 |
| The router subtracts its own completions | 99.64% | 3.8 | |
| **That, and each router prefers a fifth of the homes** | 99.73% | 1.55 | |

The first row had twice the exponent of the slot price. With the old sample and cost, reports of every change left 6.5 reservations and 98.23% against 97.92%.

A partition is a preference worth 0.1 misses in a full metro, and nothing in an idle one. Nodes know nothing of it, and still decide every slot. About 90% of the grants stay in it, so a home's streams also share a link.
Routers need not agree on the partitions: one of release 0.9.0, or a stale list of members, only makes views less exact.

## The other changes

| Change | Without | With |
|---|---|---|
| Draw only GPUs that are fast enough and appear free, and price a slot by its GPU's speed. Measured together | RTX 3060s at 66 to 72% of their slots; 37 to 41 estimates | 85 to 90%; 19 |
| A node reports by how much streams slow its prefills. Routers had ranked by the rate without streams | | Not measured alone |
| No further round for a safe offer near its estimate, seeds 1 and 3 | 17.5, 22.1 estimates; 99.73, 98.04% | 12.7, 16.2; 99.73, 98.47% |
| Lend the headroom and the reserves to a steady load, and allow a refused tenant a second round. Overloaded seed 2 | 97.0% | 98.2%; 99.0% without any fairness |
| Four candidates instead of eight for a short prompt in an idle metro, in bursts | 12.8 estimates; 20, 29 late | 9.3; 30, 23 late |

The lending ends in a flood. Beside 100 long answers a second on 400 homes, a light tenant was 100% clean (one seed).

## What failed

- **The first version made herding worse.** With 150 routers, 25 ms of delay and five bursts of 400, 55 streams were late against 30. A sample of only fast GPUs gave every long prompt enough RTX 5090s to ask nothing else.
  The old sample had spread them by accident. An idle metro now draws the fastest GPUs less often: 30 and 23 late on two seeds, against 30 and 31. Doing that in a full metro too took 1.9x from 99.6 to 99.2%.
- **A wrong guess:** that partitions of three GPUs caused this. Without any partition, 52 were late.
- **Parameters.** On the overloaded seed, these all stayed between 98.8 and 99.2%: half or twice the inflow weight, no inflow price, a steeper or higher slot price, three times the partition's preference, and draws in proportion to speed.
  A smaller prediction error tied on two seeds. Requiring 20% more speed than the prompt needs gave 98.6%.
- **A prefill price that grows with the square of the speed,** to keep the fastest RTX 4090s for long prompts: 99.18% against 99.73%.
- **A target at the node that is 60 ms later,** so that a marginal prompt is not overtaken: a tie.
- **Fewer reservations still** (a failure probability of 6%): 1.44 instead of 1.61, and 0.1 points less on both seeds.

## Result

**The goal of 99.5% at 1.9x is missed.** On real processes, with the seed above, 99.11% of all streams started within 800 ms instead of 97.10%, and 469 were refused instead of 1,616.
Those figures include the warm-up, and do not count cut streams. That one run had the first version and other changes of the same day, and was stopped before its final fetches and its checks.

| Seeds 51, 52 and 53, not used for tuning, after the reclaim | Before | After |
|---|---|---|
| Clean | 99.06, 96.43, 95.53% | 99.73, 98.11, 96.71% |
| Late; refused | 119, 199, 210; 0, 247, 356 | 34, 101, 136; 0, 134, 282 |
| Reservations for a search | 7.9, 8.5, 8.5 | 1.5, 2.1, 2.3 |
| Cost estimates for a search | 36, 38, 37 | 11, 14, 15 |

Other workloads, in the full simulator with one seed each. Assistants and agents are from the version before the correction for bursts.

| Before; after | Clean | Reservations | Note |
|---|---|---|---|
| `realistic.toml` at 1x, 100 homes | 99.87; 99.88% | 2.0; 1.2 | 361; 371 J for a request |
| Assistants, 100 homes | 99.52; 99.63% | 3.0; 1.6 | |
| Agents, 100 homes | 99.13; 99.24% | 1.6; 1.1 | |
| Conversations, 100 homes | 65.95; 66.24% | 4.6; 3.7 | Long follow-ups 72.5; 73.8% |
| `gray-links.toml`, 60 homes | 93.63; 93.54% | | |

`scripts/core-benchmark` at 114 requests/s, half of them keyed, has one router and a nearly idle fleet, where searches were already small. Side by side, a request took 5.13, 5.29 and 5.28 ms against 5.20, 5.46 and 5.46.
The router's CPU time in a full metro was not measured for this change alone.

## What stands in the way

| Gap | What blocks it | The measurement |
|---|---|---|
| Refusals | The GPUs. On about half of the seeds, 1.9x is at their limit after the reclaim | Without any fairness, seed 2 used 90 to 96% of each class's slots and was 99.0% clean |
| Late long prompts | The RTX 5090s prefill 63 to 78% of the time, so 27 to 39% of the long prompts need an RTX 4090. Its prefill varies by more than their slack | On seed 1, most late streams had a search of under 65 ms, and missed by under 30 ms |
| Cut and infeasible streams | The scenario | 0.17 of the 0.5 points |
| A long prompt's wait behind an entry | The reservation's round trip. The search is now nearly always one round, but waits for fewer homes' quickest reply | At 1x with a hop of 45 ms and 20 ms of delay, its prompt reached the node after 124 ms instead of 115. 34 were late instead of 44, and 99.31% of all streams were clean instead of 99.13% |

Two options were not built. A grant that directly follows its reservation would save a round trip, but a silent home could then be running a request that the router places again.
Gray homes hold 2% of the capacity and could start short prompts in time, but by arithmetic 12% of those would meet a lost packet. That pays only while the metro refuses work.
