# Fair shares and goodput in an overload

This is the admission of releases up to 0.6.0. [shares-by-cost.md](shares-by-cost.md) has its successor.

[faults.md](faults.md#overload) has the two earlier controllers. The second is in commit 2b8d63a.

## Problem

Tenants within their share must keep 99%. With 60 homes at 3x, the onset missed that on 5 of 32 simulated seeds, and
tuning the rule for whom to refuse had not helped. Timelines by half second, and a flatter workload, showed three causes.

1. **Shedding began too late.** The fleet filled with young requests, so few ended in the next seconds. The router then had to
   shed 45% instead of the later 23%, which is more than the tenants above their share send.
2. **A router sees only part of a tenant.** With a Zipf exponent of 0.3, those within their share kept 97% even in sustained
   overload. A tenant that uses one router looks several times larger there than it is.
3. **Neighbours' room amplifies the occupancy's slope,** so small metros saw onsets that did not exist.

## Method

A full simulation takes 9 s, and a miss is rare. So constants were searched with CMA-ES on a reduced model of 0.1 s a run:
the real controller, a processor-sharing fleet, stale occupancy and a failure curve. The results were rounded, stripped of each term
that made no difference, and checked in the full simulator. The model's first versions filled too slowly to show the problem.

All three searches chose a much stronger trend term than had been tried by hand. The journal's earlier attempts had looked
for the cause in the choice of tenants, and it was mostly in the control of the fleet.

## Options

Full simulator, 60 homes with round trips of 35 to 80 ms, from seed 1. A miss is an onset in which tenants within their share kept under 99%.

| Option | Mean kept | Misses |
|---|---|---|
| Release 0.4.0 | 99.66% | 5 of 32 |
| Only a new choice of tenants: the largest make up for those that are spared | 99.08% | 11 of 32 |
| That, with counts shared among routers | 99.33% | 9 of 32 |
| A doubled trend and gain, with a 5% margin above the fair level | 99.59% | 3 of 24 |
| The same, with only the long average of a tenant's rate | 99.36% | 7 of 24 |
| Instead, a wider margin, and protected tenants lose requests only near a full fleet | 98.63% | 26 of 40: in a ramp nearly all are protected, so the fleet filled |
| A trend over 3 s, and refusals that fade in above the protected level | 99.88% | 2 of 32 |
| Instead, a tenant is protected or not, with a margin of 20%. Simpler | 99.93% | 1 of 32 |
| **And faster credit, and no protected tenant is added for a small remainder** | 99.98% | 0 of 32 |

Later changes, each by itself:

| Change | Without | With |
|---|---|---|
| Share counts among routers. Zipf exponent 0.3, sustained, 8 seeds | 98.88%, 4 misses | 100% |
| Stay in overload while anything is shed. 2.5x, sustained, 8 seeds | 98.72%, 3 misses | 99.91%, none |
| Stay for 8 s instead of 1.5 s. The same, on other seeds | 99.36%, 1 miss | 100% |
| A ramp's slope excludes the neighbours' part, and must exceed the fleet's noise. Worst of five metros of 25 homes, mean of 8 seeds | 94.9% (release 0.4.0: 97.2%) | 99.35% |
| Unprotected tenants are shed by the recent failures. Long prompts, onset | 88.9% | 92.2% |

Not adopted:

| Idea | Result |
|---|---|
| No limit on the trend | In the model, the onset of 8x kept 99.3% instead of 96.4%. But a burst would be shed on a half-empty fleet |
| Enter an overload at 3% of refusals instead of 10% | 2.5x kept 100%, but the 100-home reference at 2x fell from 99.45% to 99.18% |
| Require a ramp to reach the target within 1 s instead of 1.4 s | 3 misses of 24, against none |
| Discount the mean refusal share during a ramp; a credit for new tenants | No gain |

## A stale mean

Seed 6102 of the random faults got a busy reply on an idle fleet, 24 s after its journal had been slow. The mean commit lag
decayed with each sample, and only requests cause samples. Its remaining 0.3% met a tenant whose next refusal was due.
The mean is now dropped after a second without a sample.

## 150 routers

At first every router shared its counts, which kept about 1,000 links between 150 nearly idle routers. On one 32-core machine, `herding.toml`
then took 215 ms of router CPU for each request, against 131 ms with release 0.4.0. The burst saturated the machine, and 573 requests
got `journal_unavailable` over 6 s, against none. With a minimum of 12 requests in progress, it took 141 ms and none failed. Each ran once,
and all three runs are invalid for the load generator's lag. The figures below predate that minimum.

## Result

Commit e275441 against release 0.4.0, on seeds from 201, which no tuning had used. Each cell is the mean share kept, and the number of seeds below 99%.
`docs/promises.md` of release 0.6.0 (commit 6a48a01) has the runs on real processes.

| 3x on 100 homes, except | Seeds | Onset, before | Now | Sustained, before | Now |
|---|---|---|---|---|---|
| Nothing | 8 | 99.89%, 0 | 100%, 0 | 99.99%, 0 | 100%, 0 |
| 60 homes, slow links | 48 | 99.85%, 2 | 99.97%, 0 | 99.95%, 0 | 99.95%, **1** |
| 20 homes | 8 | 98.15%, 6 | 99.79%, **1** | 97.33%, 6 | 99.18%, **1** |
| Zipf exponent 0.3 | 8 | 97.85%, 7 | 99.96%, 0 | 98.80%, 4 | 100%, 0 |
| 200 tenants | 8 | 99.92%, 0 | 99.90%, 0 | 99.99%, 0 | 99.88%, 0 |
| 2.5x | 8 | 99.93%, 0 | 100%, 0 | 98.89%, 4 | 100%, 0 |
| 8x on 60 homes | 8 | 91.0%, 6 | **90.3%, 7** | 100%, 0 | 100%, 0 |
| Prompts of 2,000 to 5,000 tokens | 8 | 89.6%, 8 | **90.8%, 8** | 99.11%, 3 | 99.66%, **1** |

On seeds from 101, before the 8 s hold, both releases missed 1 of 48 onsets with 60 homes and 2 of 8 with 200 tenants. Seeds 7001 to 7016
of the independent check had 1 miss against 2. So that case became rarer, and is not gone.

**The cost** is earlier refusals of the largest tenants: 5% more busy replies over an overload of 20 s at 3x, and 28% more at 2.5x, where
goodput is 2% lower. Goodput in the onset of 3x is about 4% lower. The 400-home reference at 2x is the same on three seeds, and 0.2 points better on the fourth.

At 8x, and with long prompts, the fleet is full within a second, which is about the age of a router's view.

## Goodput

On 100 homes, one real overload of six had 92.7% of the peak, which is the goodput on the same seed with shedding disabled. That was blamed on
the headroom of 6.4%. A timeline showed a mean occupancy of only 90 to 91%, and three causes.

1. **The trend delayed the last points.** The controller holds the occupancy plus its rise at the target, so the occupancy approaches it with a time
   constant of 6 s, twice that of its mean. It arrived as the 20 s ended.
2. **Long searches ended when they were needed:** above 98% occupancy, or once 3% of the last half second's searches had failed, which is one search. More then
   failed. This made every smaller headroom look unsafe.
3. **The needed headroom follows the round trip**, for which a pull holds a slot. With 2% in its place, 100 homes on links of 10 to 45 ms met every goal, and 60
   homes on links of 35 to 80 ms missed the busy p99 in 8 of 11 seeds.

The margin is narrow on both sides. Seven failed searches among 600 refusals miss the busy p99, and a point of occupancy is worth about 0.4% of goodput.

Each change removed by itself. Simulated, 3x on 100 homes from all tenants and from one, seeds 201 to 222:

| 44 overloads | Mean share of the peak | Below 95% | Sustained busy p99 above 50 ms |
|---|---|---|---|
| **All changes** | 98.3% | 0 | 0 |
| With the whole trend after a ramp | 97.5% | 1 | 0 |
| With a headroom of 6.4% instead of 5.1% | 97.5% | 3 | 0 |
| With the old limits on long searches | 98.2% | 0 | 2 |
| Without the extra gain on an overshoot | 98.4% | 0 | 0 |

That extra gain is for 60 homes on slow links, where five variants without it missed the busy p99 on 1 or 2 of 44 seeds, and two with it on none.

Not adopted, on 11 to 33 seeds each:

| Idea | Result |
|---|---|
| Only a headroom 3 points smaller | 98.3% on 100 homes, but 60 homes missed the busy p99 in 6 of 11 seeds |
| Ignore the trend's last points during a ramp too | A ramp that began at 80% was shed too late |
| The round trip plus 0.7/√slots | 20 homes missed the busy p99 on every seed, and fair shares on 7 of 11 |
| A headroom of 4.2% on 100 homes | 98.8%, and one busy p99 of 66 missed |
| A burst's sweep of 8 GPUs from the third round | 4 to 7 times as many failed searches, probably through their holds |
| An occupancy gain of 10 instead of 6, with 12 points of the trend ignored | No more goodput, and 60 homes missed fair shares in 4 of 11 onsets |

Release 0.5.0 against commit ecff9e1, simulated on seeds from 201, which this tuning had not used. Goodput is the mean and the lowest share of the peak.
The other cells count the seeds that missed, before and now, in the sustained phase.

| 3x on 100 homes, except | Seeds | Goodput before | Now | Below 95% | Busy p99 | Fair shares |
|---|---|---|---|---|---|---|
| Nothing | 33 | 96.8, 93.5% | 98.8, 96.0% | 2, 0 | 0, 0 | 0, 0 |
| From one tenant | 33 | 96.0, 94.6% | 98.0, 95.3% | 8, 0 | 0, 0 | 0, 0 |
| Seconds 20 to 42 of a longer one | 11 | 97.3, 95.7% | 97.9, 96.5% | 0, 0 | 0, 0 | 0, 0 |
| 400 homes | 11 | 98.2, 97.1% | 99.3, 98.2% | 0, 0 | 0, 0 | 0, 0 |
| 2.5x | 11 | 96.7, 95.3% | 98.9, 97.9% | 0, 0 | 0, 0 | 0, 0 |
| Zipf exponent 0.3 | 11 | 96.6, 95.1% | 98.4, 96.7% | 0, 0 | 0, 0 | 0, 0 |
| 200 tenants | 11 | 96.9, 95.2% | 98.1, 96.7% | 0, 0 | 0, **1** | 0, 0 |
| 60 homes, slow links | 33 | 97.5, 94.9% | 97.0, 93.9% | 1, **6** | 0, 0 | 0, 0 |
| The same, seconds 20 to 42 | 11 | 97.4, 96.1% | 96.7, 95.1% | 0, 0 | 5, 0 | 0, 0 |
| 40 homes | 33 | 94.6, 90.5% | 95.5, 91.8% | 21, **9** | 0, **4** | 0, **1** |
| 20 homes | 33 | 94.4, 87.2% | 93.5, 88.4% | 20, **24** | 11, **10** | 3, **4** |
| 8x on 60 homes | 11 | 95.7, 92.3% | 96.6, 94.3% | 4, **3** | 0, 0 | 2, **1** |
| Prompts of 2,000 to 5,000 tokens | 11 | 84.6, 70.6% | 81.5, 68.2% | 11, **11** | 3, **2** | 0, **1** |

On the 44 tuning seeds, 60 homes were below 95% 7 times before and 6 times now. One overload on 20 homes took 2.4 s to recover.

`docs/promises.md` of release 0.6.0 (commit 6a48a01) has the runs on real processes. On 11 simulated seeds, commit 81c1a0d has the same share within
800 ms as release 0.5.0 in the reference: 99.985 against 99.988% at 1x, and 99.63% for both at 2x. Herding with 25 routers has 99.83 against 99.88%, within its noise.

**Below about 100 homes the trade-off is real.** The free slots that searches need are a larger share of a small fleet, and the design keeps fair shares
and prompt refusals ahead of goodput. Without shedding, tenants within their share keep only 80%.

Long prompts are shed by their failed searches, which these changes do not affect: commit 81c1a0d has 84.9%. Their goodput had not been compared with the
peak before. With the later changes for bursts, at commit 630bb03, it is 86.2%, but the onset's busy p99 exceeds 150 ms on 6 seeds instead of 1.

The model's unit test had been lowered to 93% for the second controller. Release 0.5.0 already had 98.7% or more there, and it requires 95% again.
