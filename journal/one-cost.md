# One search and one cost

## Problem

Release 0.6.0's [placement](placement.md) had nine search modes, each added for one benchmark row. Its cost sent every long prompt
to the few fastest GPUs, whose caches then turned over before a conversation's next turn: 26% of long follow-ups started within 800 ms.

All figures are from the simulator, on 100 homes and one seed unless stated. Differences under 0.1 points are ties, and under 3 for
long follow-ups. `scripts/check-parameters CASE --set NAME=VALUE` repeats a row.

## Each mechanism, removed alone

| `capacity`: realistic engines at 1.7x | Clean, worst phase | Reservations per search |
|---|---|---|
| Everything | 99.67% | 3.4 |
| No occupancy term | 99.54% | 4.2 |
| No inflow term | 99.43% | 3.6 |
| No ranking noise | 99.47% | 3.3 |
| No further round for a slow offer | 99.34% | 3.4 |
| One round only | 99.10%, 0.4% refused | 3.3 |
| Mean load only, without the latest report | 99.26% | 3.4 |
| Always 8 reservations | 99.50% | 8.0 |
| A sample of 16; of 8 | 99.25%; 99.08% | 3.5; 3.6 |

| `conversations` | Long follow-ups | Clean / feasible | First token mean, p99 |
|---|---|---|---|
| Everything | 64% | 0.93 | 1.08, 5.4 s |
| No inflow term | 40% | 0.86 | 0.94, 3.4 s |
| The old deadline for long prompts | 45% | 0.90 | 0.97, 3.9 s |
| No latency term | 65% | 0.94 | 1.32, 6.8 s |
| 400 homes: latency weight 0.1; 0.07 | 64%; 68% | 0.93; 0.94 | 1.08, 5.3 s; 1.12, 5.6 s |

| Other cases | Without | With |
|---|---|---|
| Duration term: streams cut by the reclaim at 1x, three seeds | 0.106% | 0.042% |
| A home's own recent cuts: streams cut by flapping budgets | 6.9% in 0.6.0, on 400 homes | 0.045% |
| Floor on the inflow price of 0.15, against 0.075: bursts on 400 homes | 99.55% | 99.92% |
| Later rounds avoid the GPUs already asked: late requests in eight bursts of 100 | 11 | 5; 0 with a floor of 0.2 |

## What failed

- **More reservations for longer prompts, whatever the load.** In a burst every long prompt held all the fast GPUs, and half of the seeds
  had a late one. Scaling by the GPU's prefill utilization fixed that, and took 1x from 3.6 to 2.3 reservations.
- **A fixed three rounds.** A burst of 96 on 96 idle slots got 61 to 73 of them, because declines were due to holds. Going on while most
  declines come from GPUs with room gave 83 to 86, which is all but the reserve.
- **One miss as the price of interrupting flex work.** Beside documents, chat had 99.05%, against 99.34% at 0.5 and 99.74% at 0.25. Flex
  had 57 to 58% of the GPU time at all three, and under 0.1% of that was wasted.
- **Every link gray.** About 35% were refused in the steady state, since all requests missed the target and competed for the fastest GPUs.
  Shifting the target by the excess round trip left about 12%. Release 0.6.0 refused under 1%, with three modes for it. On the reference
  workload it was 3.8% (two seeds). The [changes for bursts](herding.md#release-070) left 2.3%, more reservations in the second round 1.3%, and starting that round while
  its replies can still arrive 0.4%. The share within 800 ms fell from 54 to 49%. A larger shift of the target took it to 39%.
- **Tuning for a hop and a slow journal.** At 1.67x behind entries, with commits of 45 ms, 99.24% were clean (120 homes, three seeds). Nearly all misses had about 4,100
  tokens. Other weights, sample sizes and time constants gave 99.17 to 99.34%.
- **Limiting reservations by free slots per search** gained nothing in a flood on 12 real homes.
- **Granting a late offer while cheaper reservations were queued behind holds.** In a simulated burst of 40 on 60 homes, a long prompt was
  late in 6 of 60 seeds. Waiting one more round for them left 1.
