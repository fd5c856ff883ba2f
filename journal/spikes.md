# Spikes of many tenants, and outages during them

## Problem

With 1,800 tenants at three times the peak load, the fleet ran at 84% of its slots, and small tenants were refused in the first seconds.
When 30% of the homes vanished as well, the others stood half idle. Figures are from the simulator with the engines of `realistic.toml`, one seed each.
Tenants scale with the homes, and follow Zipf's law. Every slot always full would give about 719 clean streams a second on 400 homes.

## Causes

1. **Requests on silent homes counted against a limit that had lost those homes' slots.** They cannot move for 17 s. Meanwhile 34% of all slots were in use, of 70% that were left.
2. **A failed search lowered the limit for a minute.** The onset's failures thus cost the whole spike about 6 points of occupancy.
3. **The share was judged by the slots of the moment.** A tenant with a mean of 20 slots often has 28, and was then refused beside a flood that held 25.
4. **All tenants below the largest could fill the headroom.** The rule assumed that the largest would give way, but its streams ran for seconds more.
5. **The moves after an outage took every free slot** for 3 s, ahead of new work. That showed only once the first cause was gone.

## Changes

| Change | Measured on | Without | With |
|---|---|---|---|
| Count a request only while its home answers, with the next two rows and a limit of 92% | Outage in mid-spike, 100 homes: clean streams a second | 85 | 118 |
| A margin for tenants that are often refused | 60 homes, seeds 1 and 3: on time within a share | 98.5, 97.6% | 100, 99.2% |
| The limit recovers in 5 s, and is 92% instead of 87% | Spike, 100 homes: clean streams a second | 166 | 169 |
| The fuller the headroom, the smaller a tenant must be | Outage at the onset, 100 homes: on time within a share, first 9 s | 85.8% | 88.4% |
| A large metro lowers its limit while its load rises | The same on 300 homes: small tenants in the first 3 s; busy p99 | 90.8%; 150 ms | 91.8%; 143 ms |
| Recent moves leave up to 11% of the slots free | The same: small tenants during the moves | 88.6% | 95.1% |

## Result

On 400 homes, with a seed that no tuning had used. Small tenants are those beyond rank 200, and their cells give the worst 3 s. The earlier figures are from seed 1.

| | Clean streams a second, sustained | Below the best rate | Small tenants | Busy p99 |
|---|---|---|---|---|
| Spike: before; now | 647; 664 | 10%; 7.6% | 96.4%; 99.1% | 54 ms now |
| With 30% of the homes gone: before; now | 434; 470 | 14%; 6.7% | 93.4%; 93.5% | 13; 58 ms |

The best rate is computed, with every slot always full. Small tenants miss 97% only in the first 3 s of a spike and an outage together, when the prefills of the remaining homes are saturated. Busy replies take 165 ms at p99 in its first 9 s.

The smaller reserves still protect a light tenant: it has 99.7% beside a flood of long answers on 400 homes, and 99.9% beside a flood of requests on 200.
In that second flood, a third of the refusals follow a failed round of reservations, which costs the routers CPU.

A tenant that keeps exceeding its share now gets one round while the metro is nearly full. Before, it got three after 0.3 s without a refusal, and those set the busy p99 on one seed of three.

## What failed

- **More rounds in a large metro,** up to 56 reservations. Small tenants gained up to 5 points during the moves, but the remaining refusals took 360 ms, and were sometimes over 1% of all. Commit ad71ef49 has it.
- **Requiring a smaller tenant with the square of the headroom's use.** On 60 homes it refused the tenant just below the fair level: 96.8 and 98.9% on two seeds, against 100 and 99.8% with the fourth power.
- **Subtracting the margin from tenants that are seldom refused.** It is the same rule, but clips at zero. With a fair level of 2 or 3 slots every level became 0, and the smallest tenants fell to 77%.
- **A limit of 92% on 60 homes.** Busy replies took 265 ms at p99. The headroom now shrinks with the square root of the slots from 700 on, instead of 1,600.

## The limit of a small metro

On 60 homes, the sustained goodput had fallen to 91.2% of that without any shedding, on one of a test's three seeds. A router now reads a stream's end up to 50 ms later,
and counts its slot meanwhile, which is about 1% of a stream. That cause is inferred: a run varies by 1% with any change of timing. Simulated clean streams a second, on seeds 1 to 6:

| Limit | Goodput | Mean | Cost |
|---|---|---|---|
| 87% | 98.8, 101.1, 98.7, 100.2, 104.7, 100.9 | 100.7 | |
| **88%** | 100.0, 102.2, 99.9, 101.7, 106.6, 101.1 | 101.9 | One seed served 98.4% within a share, the others at least 99.5% |
| 88.5% | 101.4, 102.3, 100.8, 101.8, 105.0, 101.0 | 102.1 | The onset's busy p99 was over 250 ms on four seeds, instead of one |

Half the gain of a failed search, at 87%, gave 100.9, 101.2 and 98.2 on the first three seeds, and was not kept.
