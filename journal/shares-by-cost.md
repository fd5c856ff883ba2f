# Sharing what tenants hold

## Problem

Release 0.6.0 [shared arrivals](fair-shares.md), so three long answers a second took 98% of another tenant's requests. Beyond a router's
CPU, goodput fell to zero.

Figures are from the simulator, on 100 homes and one seed, unless stated. `scripts/check-parameters` has the cases.

## What isolation costs

| Target occupancy; slot reserve; prefill reserve | Reference at 2x | Light tenant beside 3x of requests | Beside 4,000-token prompts | A lone tenant's tokens |
|---|---|---|---|---|
| No rules | 99.3% | 79% | 90.3% | 100% |
| 0.83; 0.15; 0.15 | 97.3% | 100% | 99.5% | 91% |
| 0.88; 0.10; 0.10 | 98.2% | 100% | 96.6% | 94% |
| 0.88; 0.15; 0.15 | 98.3%, but busy replies need a search | 100% | 99.5% | 93% |
| **0.87; 0.11; 0.15**, on 400 homes | 98.5% | | | |

So the two reserves have separate sizes. With one reserve for all tenants above 15% of the slots, a tenant at 19% was refused beside one
at 64%. Scaling it by the size relative to the largest tenant ended that.

**A small fleet needs a fast GPU in its reserve.** On 12 homes the reserve is two GPUs. Chosen by hash alone, a light tenant with prompts of
up to 4,000 tokens missed 36 of 252 beside a flood of such prompts (five seeds). Ranking the fast GPUs separately left 13, and cost the flood 13%
of its throughput. The rest need a fast GPU, and only one is reserved.

**Slots understate long prompts.** Twelve prompts of 12,000 tokens hold an eighth of 12 homes' slots and all of their GPUs. On real processes, a light
tenant lost 12 of 50 requests in the first 3 s. The reserve now follows the tenant's prefill rate too, and it lost none. The first prompt at each
router could still take the reserved GPU: on 4 of 40 seeds the light tenant had 20 to 92% of the first 4 s. Counting that prompt in the reserve could bar
an idle fleet's only GPU with enough context. So a long prefill skips that GPU in its first round, and in its second if it alone would fill the reserve. The light tenant then misses a request on 6 of 200 seeds,
against 16 if only the first round skips it.

Admission and the exchange took 136 µs a request with 20 tenants at 3x, and 125 to 156 µs with 15,000.

## Slow busy replies

A tenant within its share is refused only after three rounds. At 3x on 60 homes with round trips of 35 to 80 ms, those are 2% of the busy
replies, so they set the p99. A shorter search refuses requests that the third round would place, and was not adopted.

| In the onset | Busy p99 | Tenants within their share, on time |
|---|---|---|
| **Three rounds** | 265 ms | 99.5% |
| Two rounds | 177 ms | 98.0% |
| A timeout of 149 ms | 149 ms | 97.7% |

Those searches failed because the fleet was really full: gray homes' slots count toward the limit, and tenants above their shares drain slowly. So each
failed search of a tenant within its share now lowers the slot limit, which recovers with a time constant of 60 s.

| At 3x | Without | With |
|---|---|---|
| 60 homes, two seeds: failed searches; goodput | 41; 101.1/s | 25; 99.3/s |
| Two metros behind entries, one seed, also trusting a full GPU's report for longer: busy p99; goodput | 385 ms; 205/s | 116 ms; 201/s |
| 60 homes, with all changes for bursts too: seeds of nine with a busy p99 above 150 ms | 6 | 0 |
| The same: tenants within their share, on time after the onset | 99.2% | 98.9% |

The margin on 60 homes is small. On a later commit, one seed of twelve had an onset p99 of 265 ms, from a cluster of 4,100-token prompts. Its goodput is 91 to 93% of
that without shedding. Other gains and time constants moved that by under a point. One round for every tenant near its share cost those within it up to 0.6 points.

**The onset misses 150 ms on the test's own seed,** where release 0.6.0 met it (simulated). Of 264 busy replies, 7 take 244 to 265 ms. All 7 are three-round searches
of tenants within their share, with prompts of 1,056 to 4,089 tokens, while 462 to 478 of 504 slots are taken. A gain of 0.05 instead of 0.1 leaves the same 7.
The test enforces 300 ms for the onset, and keeps 150 ms as a strict expected failure.

A timeout of 140 ms for every search in a full metro removed nearly all remaining slow replies, but cost 3% of the goodput and over a point for tenants within their share in the onset.
It applies only to a tenant above its share, which asks only neighbours.

**Free slots as a square root.** Above 1,600 slots, the free 13% and the slot reserve shrink with the square root of the slots. On 400 homes (one seed), a
shortened reference at 2x went from 96.9 to 97.4%, and the light tenant of `heavy-tenants.toml` had 99.7%. A limit of 89% on 60 homes took the onset's busy p99 from 93 to 278 ms.

## Retries

No `Retry-After` helps in a lasting overload: each admitted retry is late already, and takes the slot of a first attempt.

| 12 homes, one tenant, a fifth refused | Within 800 ms |
|---|---|
| No retries | 78% |
| Two retries, treated like first attempts | 54% |
| Retries refused for 0.3 s after any refusal; for up to 2 s | 72%; 73%. Refusals come in bursts, and retries took the gaps |
| **Retries also need 15% of the share to be free** | 78% |

With 70% of the homes cut and 20 tenants it is 70.0% without retries and 70.3% with them. With only four homes left (real processes), retries
still cost 14 points, because tenants within their shares retry freely.

The rule at first applied only to headers, which an owner never sees, and which a keyed request passes. With a quarter refused, retries lowered
75% to 49% behind an entry, and to 66% with keys on half of the requests. Applying it at admission too gives 74 to 75%.

## The router's own limit

These are single real runs of the rate limit that [a window replaced](overload.md), on a busy machine.

| Limiter | Result |
|---|---|
| A fifth of the work charged at the headers, and the rest after parsing, with no check of headers in the API | No goodput at 4 times the peak |
| One level for each tenant's rate (queue model) | 47 of 500 a second from 15,000 tenants. A limit on the total gives over 400 |
| A limit that starts at the present rate | 100% of accepted requests in time at 4 times, but one short stall at 600 a second refused a quarter |
| Starting at twice that rate | No such refusals, but 78% in time, all lost at the onset |
| **That, with a bound on the work between admission and commit** | 96 to 98% in time |

Ending an overloaded tenant's search after one round at first made half of a flood's searches fail on each other's holds (12 homes).
The search now goes on if holds caused the declines.
