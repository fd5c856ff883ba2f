# Placement

This is the placement of releases up to 0.6.0. [one-cost.md](one-cost.md) has its successor, and [home-partitions.md](home-partitions.md) the changes near capacity.

## Problem

Sparrow assumes equal workers and many short tasks a job. Here a request is one task of several seconds,
GPUs differ sevenfold in prefill speed, and one prompt in nine has about 4,000 tokens, which only the
fastest 30% of GPUs can start within 800 ms.

An earlier model without journal or CPU costs gave these shares within 800 ms at 1x: two blind probes 84%,
the better of two stale reports 83%, least connections weighted by prefill rate 99.0%, late binding with
deadlines and a cost function 99.96%. Version 0.1.0 (commit 474450ed79c999bd7736901d88389f8993c191d6)
implemented that last design as modelled.

**Every figure below is from the simulator**, which runs the production code, on the reference metro.
Most runs were shortened to 45 s with the reclaim compressed into 20 s, which is harsher than the
reference. Unless a row says otherwise it is seed 1 and one run. The p99 at 1x sits on a cliff between long
prompts that got an idle RTX 5090 (about 480 ms) and those that did not (600 ms or more), so it is noisy:
treat differences under 60 ms in one run as ties. docs/results.md has the figures from real processes.

| | Within 800 ms, 1x | p99, 1x | Within 800 ms, 2x |
|---|---|---|---|
| 0.1.0 | 99.71% | 618 ms | 98.39% |
| 0.2.0, seeds 1 to 4 (1x at full length) | 99.91 to 99.95% | 520 to 541 ms | 99.65, 99.60, 99.04, 98.67% |

The second row was measured just before the slot and prefill prices were lowered from 0.4 and 0.7 to 0.3
and 0.6, between values that tied, and before the price on idle fast GPUs was added. On real processes at
2x, the commit with that price had 99.09, 97.68 and 98.54% against 97.77, 97.41 and 98.42% for commit
9c52850, in alternating runs. The older commit's runs also waited longer for the host's CPUs.

## What worked in 0.2.0, one change at a time

| Change | Without | With | Why |
|---|---|---|---|
| Holds count in full in a node's prediction | 99.00% at 2x | 99.84% | With a weight of a quarter, 8% of first tokens at 2x came more than 50 ms after their prediction, because two holds on one GPU were both granted. Now 0.5% do. The tail does not care about expected values. |
| Noise in the ranking (seeds 1 to 3) | p99 674, 722, 692 ms at 1x | 538, 537, 629 ms | Five routers ranked the same stale view the same way, and all reserved on the same few near RTX 5090s. This is the herding of the brief in miniature. |
| A second sample from GPUs fast enough for the prompt (seeds 1 to 3) | p99 635, 633, 656 ms | 538, 537, 629 ms | A sample weighted by rate alone often holds no RTX 5090. |
| Another round for an offer slower than 550 ms (seeds 1 to 3) | p99 609, 611, 624 ms | 538, 537, 629 ms | A round costs 30 ms, and waiting behind a long prefill 400 ms. |
| The router adds its own grant to its view | p99 710 ms | 566 ms | The pull's state predates the grant. |
| Prefill price scaled by occupancy (seeds 1 to 4, full length) | 0.14 to 0.21% of streams restarted, p50 227 to 244 ms | 0.12 to 0.15%, p50 207 to 216 ms | A fixed price pushed short prompts to slow GPUs even on an idle fleet, where their long answers were more often caught by the reclaim. |
| A price on a fast GPU's prefill even when it is idle (seeds 1 to 3; 2x on seeds 1 and 3) | 17, 19, 13 of a burst of 400 late; 99.44, 98.43% at 2x | 9, 16, 10 late; 99.61, 98.97% | In a burst every GPU looks idle, and short prompts took the fast ones first. Four times this price left 7, 4 and 2 late, but raised p99 at 1x from 520-541 to 629-637 ms and p50 by 90 ms. Fewer reservations later removed this conflict. |
| 5 reservations instead of 4 (seeds 1 to 4) | 99.44, 99.56, 99.03, 98.69% at 2x | 99.65, 99.60, 99.04, 98.67% | Small, for three more frames a request. |
| Releasing a losing pull at once, and waiting only for reservations that look cheaper | 95.6% at 2.1x when always waiting 30 ms | 96.8% | Near saturation, phantom holds take a third of the free slots. |
| Queueing behind holds for 100 ms (seeds 1 to 4) | 99.54, 99.57, 97.85, 97.70% at 2x | 99.50, 99.63, 97.98, 98.03% | A tie at this size. It is there for small fleets, where a burst's own holds made an idle fleet look full. |

## What worked in 0.3.0

A breakdown of the late requests by prompt size and GPU showed what the means had hidden. At 1x most had
been granted after 26 ms, behind another long prefill: the router thought that waiting would lose their
800 ms, although the GPU could not have started them anyway. And in a burst, five holds for each request
made every mid-range GPU look backlogged, which drove medium prompts to the fast ones.

These figures are from a reduced, uncommitted simulator: the production placer, ledger and GPU model
without HTTP, journal or admission. It is 3.5 times faster, and within 0.2 points of the full one on the
five runs that both did. The reclaim is complete from the start, which is the reference's hardest state.
"2x" is seed 3, the worst of four, over 20 s, and a burst is 400 requests at once, six times.
Differences under 0.2 points are ties.

| Change | Measured on | Without | With |
|---|---|---|---|
| Reserve by the chance of a miss (3%), search on while the offer's backlog drains, and ask free GPUs again | Burst | 97.12% | 98.96% |
| | Over 550 ms at 1x | 0.82% | 0.32% |
| | 2x, over 30 s | 97.95% | **97.64%** |
| Of those, asking again alone | Burst | 98.71% | 98.96% |
| A chance of 10% instead of 3% | Reservations at 1x (5.3 in 0.2.0) | 3.1 | 2.3 |
| Twice the price on an idle fast GPU, affordable now | Burst | 99.00% | 99.67% |
| | p50 and p99 at 1x | 226, 517 ms | 253, 510 ms |
| A satisfactory wait that rises with the share of full GPUs | 2x | 97.49% | 98.42% |
| Sample for 800 ms, and not for the deadline | 2x | 98.37% | 98.79% |
| The second sample follows the satisfactory wait | 2x, with a fixed 0.6 s | 98.79% | 98.96% |
| The wait behind holds drains too | Over 550 ms in a burst | 9.0% | 6.8% |
| No pull may make an earlier hold late | 2x | 98.85% | 99.13% |
| | Multi-turn at 2x, seed 1 | 97.84% | 99.11% |
| A neighbour keeps a tenth of its slots, not a quarter | A 3x metro between two at 2x, full simulator | 82.6% | 86.6% |

The relaxed wait gains throughput, not only fewer probes. By arithmetic a 4,100-token prompt displaces 1.19
medium requests on an RTX 5090 and 0.94 on an RTX 4090, so a full fleet should give it to the slower GPU.
The same arithmetic puts the fleet's limit after the reclaim at about 647 requests/s, or 2.16x.

On real machines that version had 99.25% of three bursts on time, and one at 98%: a burst also delays the
routers and the grants. The reduced simulator therefore got up to 25 ms of jitter on each message of a
burst, and 60 ms on a grant, which is harsher than what was measured.

| With that jitter, seed 3 | Burst on time | Of which busy | p99 at 1x |
|---|---|---|---|
| A satisfactory wait of 500 ms instead of 550 | 97.50% | 0.67% | 511 ms instead of 517 |
| No search beyond a safe offer once 550 ms is out of reach (seeds 1 and 2 gained 0.5 and 0.1) | 97.46% | 0.79% | 510 ms |
| The price on an idle fast GPU at 1.5 instead of 1 | 97.04% | 2.46% | 524 ms |
| At 1, and no refusal while only holds block most GPUs | 98.12% | 0 | |
| **Both, and the price on an occupied GPU's prefill at 0.15 instead of 0.6** | 99.42% | 0 | 495 ms |

Those busy replies were false: all short prompts had chosen the same GPU class, and blocked each other
with holds. More noise in the ranking halved them, and a price on slow decoding, meant to save restarts,
put p99 back at 540 ms. Neither was kept.

A small test then found a livelock: a few long prompts that kept asking the same six fast GPUs each saw
the others' holds on all of them. From the third round, a request with an offer now asks only two. That
took 16 seeds from three failures to none, and tied on the full metro. Pricing a wait behind holds at half
of one behind granted work changed nothing.

The cost is that short prompts now leave fast GPUs alone. The median at 1x is about 35 ms higher, and
streams last longer, so by an estimate from their durations a reclaim restarts 14% more of them.

Workloads that no constant was tuned on, seed 1, before the last three rows:

| Workload | 0.2.0 | 0.3.0 |
|---|---|---|
| Long prompts with short answers, 1.5x | 99.73% | 99.92% |
| Short prompts with log-normal answers, 2.2x | 96.65% | 96.65% |
| Half as many fast GPUs, 1x | 99.84% | 99.87% |
| Engines 30% slower and varying by 20%, 1x | 98.36% | 98.89% |
| 100 homes, 2x | 97.55% | 98.43% |
| Bursts on top of 1x | 97.67% | 99.29% |

## Bursts on lagging routers

Accepted sockets had [Nagle's algorithm on](faults.md#the-cause-nagles-algorithm-and-a-storm-of-reservations) in the real herding runs
above, so a grant could wait behind a release. And a lagging router took its own lag for unanswered reservations, and sent more.
The backoff made for gray links stops that too. The reduced simulator got a CPU for each of five routers, at 1 ms for a request and 0.25 ms for a reply:

| Seeds 5 to 7, not used for tuning | Commit 06f0706 | Commit 10ff0d9 |
|---|---|---|
| Burst of 400 within 800 ms | 96.50, 96.71, 96.67% | 98.75, 99.29, 98.88% |
| Reservations for each request | 7.2 | 5.3 |
| 1x | 100, 99.98, 99.97% | 100, 99.98, 99.98% |
| p99 at 1x | 528, 502, 507 ms | 525, 500, 500 ms |
| 2x, with the reclaim complete | 97.80, 98.19, 96.44% | 98.15, 98.22, 96.32% |

On real processes, with 200 homes, 5 routers and bursts of 200 on 14 cores, 13 of 2,465 requests were late at commit 06f0706, 9 with
`TCP_NODELAY` alone, and 5 with the backoff too (two seeds, alternating). With 400 homes and bursts of 400 on 9 to 14 shared cores, five of
six runs were invalid through the load generator's lag. There the new code was no better: 87.2, 94.8 and 94.8% against 94.4, 96.8 and 95.0%.
That difference was not traced.

**16 requests on 16 slots** could get a busy reply because a reservation behind holds left the node's queue silently after 100 ms, which
a lagging router's holds outlast. It now stays until the holds end, and gets a pull or a final decline. The router waits for that if at
least half of the GPUs that it asked have room. Waiting for any such GPU gained 0.1 to 0.2 points at 2x, and raised busy p99 from 130 ms to 234 and 297 ms.

Nothing else added margin to a burst without a cost (seeds 1 to 3, with message jitter, against 99.58, 99.71 and 99.12%):

| Idea | Burst | Cost |
|---|---|---|
| The price on an idle fast GPU at 1.9 instead of 1.5 | 99.75, 99.79, 99.38% | p99 at 1x 556 ms instead of 507, p50 37 ms higher |
| At 2.2, with a satisfactory wait of 550 ms | 99.92, 99.75, 99.75% | p99 at 1x 690 ms |
| A price that rises during a search | 99.62, 99.71, 99.54% | p99 at 1x 693 ms |
| Applying the waits seen on a GPU class to its other members | 99.29, 99.33, 99.38% | No gain |
| One GPU in a late round instead of two, or eight rounds instead of six | 99.46, 99.29, 99.08%; 99.58, 99.54, 99.42% | No gain |

## The last slots of a burst

Bursts of 96 on 96 idle slots lost about one request each. The guess was that other requests' holds ended the search. A log of
the failed searches showed no pending reservation in any of seven. Each had asked 7 to 10 of the 12 GPUs, found them full, and stopped,
although the router knew of others with room. The pool, built just before the burst, said that no GPU was full, so two or three
reservations a round looked sufficient.

Now a search that recognizes a burst asks 8 GPUs not known to be full in each round from the third, and waits for every reply. A
real overload must not get that search, because its refusals would be slow. Simulated, with 3x on 60 homes and seeds 1 to 36:

| A burst is: most asked GPUs are full, and | Searches of the overload taken for a burst | Onsets with a busy p99 above 150 ms |
|---|---|---|
| Never (0.4.0) | 0 | 4 |
| Under a tenth of all GPUs were full within 1.5 s | Hundreds: one class of GPUs fills long before the fleet | 5 |
| Their class was under 40% occupied in one of the last two pools | 45 | 4, with the same values |
| **Under 25%** | 6 | 4, with the same values |

| Burst that exactly fits | Refused before | After |
|---|---|---|
| Real processes, 12 homes and 3 routers, three alternating runs of 16 bursts | 10, 12 and 14 of 1,536 | 0, 0 and 0 |
| Simulated, links of 10 to 45 ms: 12, 40 and 100 homes | 12 of 768, 19 of 640, 15 of 800 | 0 |

A burst that does not fit pays for it: its slowest refusal took 180 ms instead of 158 on 12 homes, and 237 instead of 192 on 100.
A burst on top of a load above 25% gets the ordinary search.

With this change and [those to links](gray-links.md), the simulated reference at 2x, `quarter/overload.toml` and herding with
25 routers gave the same figures as before on seeds 21 to 23. With 150 routers, 8 of 9,128 requests were late on seeds 21 to 27, against 3.

## A home that refuses one tenant

A home can recognize a tenant by its cache salt. Refusals of a single tenant cost no rank, because that tenant may have a bad client.

| Rule | Verdict |
|---|---|
| Run a refused request on a second home, and penalize the first if it completes | Not built. Engines differ in what they accept, so a tenant could penalize the stricter ones, and a hostile home could complete invalid requests to blame others |
| **A penalty that applies only to the refused tenant's requests** | Chosen. A bad client can change only its own tenant's ranking |
| The same, even if another working home refuses that tenant too | Not built. One bad client would put every home at the maximum penalty, which would override load and speed for the tenant's valid requests |

So two hostile homes that both complete other work can still vouch for each other, and a tenant's real invalid request
excuses a hostile home for 30 s.

## Refusals with an idempotency key

The key was looked up after the search, so a search of 800 ms gave a refusal after up to 900. Looking every key up at the start would
add a journal read to each accepted request. Ending a keyed search at 700 ms would refuse more on gray links. The lookup now starts when
the search fails or has run for 500 ms. It still begins after the request arrived, so it sees every claim committed before that.

## What failed

- **The first rewrite was worse than 0.1.0 at 1x** (p99 750 ms). Better sampling found the fast GPUs for
  every request, and medium prompts then filled them. A sharper tool needed a price on their prefill time.
- **Announcing a freed slot to the router whose stream had ended**, as in Join-Idle-Queue. It cannot herd and
  costs one frame, so it looked certain to help near saturation. At 2.1x: 96.8% without it, 96.8% with 12
  remembered slots, 95.9% with 30. At that load the limit is the fleet's throughput, not finding the slot.
- **Letting new requests queue for a slot at full nodes**, which is Sparrow's own mechanism: 97.8% without
  it at 2.1x, 96.7% from the second round, 96.1% from the first.
- **A step penalty for offers near 800 ms.** No effect once the wait was cubed (99.43% against 99.41% at 2x).
- **A slot price proportional to the GPU's speed**, from the model: the exponent 2 gave 93.6% at 2.1x, 1 gave
  96.8% and 0 gave 97.0%. An exponent of -0.5 was worse again (98.8% against 99.4% at 2x). It is 0.3.
- **A fourth round**: 99.25% against 99.43% at 2x.
- **Refusing after 250 ms instead of 130 ms** gained 0.6 points at 2x, and would break the bound on a busy reply.
- **Starting the next round once most nodes have declined**: 99.63% against 99.90% at 2x with seed 1.
- **The fifth power of the wait instead of the third**: a tie at 2x, and 70 ms more at the median at 1x.

## Prefix affinity: 5%, not 20%

Five routers share a conversation's turns, so a router's own history finds the cache one time in five.
Hashing conversations to GPUs would constrain the first turn. Nodes therefore announce fingerprints to all
of their metro's routers, in frames that ride on the next message.

With a third of requests being follow-ups, 24% of prompt tokens come from a cache at 1x and 17% at 1.9x. At
1.9x the share within 800 ms is 99.6% with affinity and 98.9% without, and at 2x it is 97.8% with it. That is
a gain of 2 to 5% in SLO capacity, against a goal of 20%.

The goal is beyond this workload. By arithmetic, prefill takes about 41% of GPU time and follow-ups can skip
at most about a third of it, so perfect hits would add about 16%. The measured hits are half of that bound
for two reasons: near capacity the GPU with the prefix usually has no free slot, and an engine's 65,536-token
cache turns over in about the time between two turns. Waiting 450 ms for that GPU instead of 150 ms raised
the hits from 11% to 12% at 2.1x and changed nothing else. Keeping each GPU's last slot free lowered both.

The longer wait began to pay in 0.3.0, once the pull that is held meanwhile could not be overtaken: in the
reduced simulator at 2x, 15% of tokens came from a cache and 99.11% were on time, against 8% and 96.34% in
0.2.0 and 95.53% without affinity. A wait of 600 ms added nothing. Nodes also predict a hit or a miss from
the prefix's age, where they had discounted every prefix by the mean hit rate, which is wrong for both. That
change was not measured by itself.

## Overload

| Controller | Result at 3x |
|---|---|
| Admit 1.1 times the placed rate until refusals fall | Kept refusing a tenth of requests for seconds after the overload ended, because its own refusals counted as evidence of overload. |
| Admit 1.2 or 1.3 times the placed rate | Goodput 2 to 4% higher, but the fleet was so full that tenants within their share fell to 96 to 98%, and their slow refusals put busy p99 at 130 ms. |
| Enter overload on one 200 ms window with 15% failures | Fired by chance near capacity. Seeds 3 and 4 at 2x: 97.98 and 98.03%, against 99.03 and 98.69% with a one-second average (measured together with the occupancy-scaled price). |
| Admit 1.03 times, grow while nothing fails, and give tenants above their share a 40 ms search | Chosen. With one hot tenant the others keep 98.6 to 99.8%, busy p99 is 40 ms after the first two seconds, and refusals end within a second of the overload. |

Shortening that search's floor from 40 to 30 ms changed nothing on real processes, because it already
stretches to 1.25 round trips. [faults.md](faults.md) has the later changes to this controller.

When all 20 Zipf tenants triple together, those close to the fair level were sometimes taken to be above it,
because each router sees only a fifth of their traffic. [faults.md](faults.md#overload) has the two
later changes that fixed this.

## The exact rules

1. **Sample** 4 to 16 GPUs (more for long prompts or high load) that are fast enough and appear free, at first three quarters of them from the router's partition. The third round, and a prompt that no GPU can start within 800 ms, draw 32 in proportion to their prefill rates. Add up to 16 that hold the prompt's longest prefix, and 16 that hold a shorter one.
2. **Rank** them by estimated cost, with noise so that routers do not agree. A report fades into its GPU's mean load within a second, or 3.5 times more slowly in the router's partition.
3. **Reserve** on the best 1 to 8, until a good offer is likely.
4. A node **pulls** if it has a slot and power, and its scheduler can meet the deadline. If only other holds prevent 800 ms, it waits for them.
5. **Grant** the cheapest pull, once no pending reply or further round is worth its delay.

Later rounds include the neighbouring metros. After three rounds without a pull, or one for a tenant that is already being refused, the reply is 429. That tenant gets another round if it has sent under four reservations and 150 ms allow it.
Unanswered reservations, and declines of GPUs with room, extend a search up to 750 ms.

The last rule makes the first answer to a long document slower. In return, slower GPUs' caches hold conversations too, so
more follow-ups are quick and fewer are refused. If the median link is slower than 60 ms, three times the excess is added.
The same applies if the first reply of a search takes over 150 ms, although it has asked a link that was fast.

Tokens are estimated from the bytes: four to a token for prose, and fewer for digits, punctuation and other scripts. An image counts as 600.

### Prefixes

A request prefers the GPUs that have its prefix cached, unless they are full or backlogged. So a follow-up returns to its conversation's GPU, and a shared
system prompt spreads to as many GPUs as its load needs. Routers recognize earlier turns, a system message, or a document before a changing question
by fingerprints, which are scoped to the tenant. Nodes report them, and a router keeps the last 1,024 to 1,088 of each linked GPU.

A slow GPU cannot compute a long system prompt within a deadline. So while the holders of a popular one are three quarters full, a router **copies** it to idle GPUs of its own metro, as unbilled flex work.
A copy has the leading system messages and the tools, and ends within 15 s of the completion that caused it. A router runs at most 8, and 2 of one tenant.
Nothing is copied from a `store: false` request, from a system message whose end varies, or for a tenant with a recent crash.

Quick turns on a long context, as in an agent's loop, depend on one GPU:

- A turn whose cache saves over 800 ms of a mean GPU's time first asks only that GPU.
- Other requests avoid a GPU in proportion to its rate of follow-ups, above all with a long prefill or for its last slots.
- A turn may use that GPU's reserves, while the metro is under 60% full and its tenant uses under a quarter of it.
- A request whose prefix a long prefill is still computing waits for it and reuses it, except on llama-server and Ollama.

### Gray links

A router times its reservations and pings quiet links. The round trip is part of the cost, so a slow link gets streams only when nothing better is free.
A home is shown as gray after two round trips above 150 ms, and gets no new work while a probe is 500 ms overdue.
After 5 s of silence, or 9 s on an idle link, the link is closed. Its attempts move unless the home dials again within 4 s.

### Fairness

A tenant's share counts the slots and prefill time that it uses, not its requests. A request that waits to move counts as a slot, unless the only slots left have too small a context for it. A request on a silent home does not count. A metro's routers exchange these counts five times a second.

- 88% of the slots (94% on 400 homes) are divided by weighted max-min fairness, or up to 15% fewer while searches fail. A tenant at its share is refused at once, unless a neighbour has room.
- A metro of over 700 slots lends up to 60% of the rest, and the reserves below, while under a tenth of its requests are refused and its load rises by under 4% of the slots in a second.
- A tenant that is seldom refused may exceed its share by up to 3.5 times the square root of its slots, so random variation costs it nothing.
- The fuller the remaining slots are, the smaller a tenant must be to get one. While a large metro's load rises quickly, that begins earlier.
- A running stream cannot give its slot back, so large tenants leave **reserves** for the others: up to 11% of every GPU's slots (5% on 400 homes), and a short prefill queue on up to 15% of the GPUs.
  Work from another metro leaves twice as much.
- While over a fifth of a tenant's searches for one prompt size fail, the excess is refused at once. While that many fail among many tenants, a round without an offer ends any new search ([K1021](bugs/K1021.md)).
- Moved work skips the share, but not the reserves, and goes ahead of all new work. Many moves at once leave the reserves of one large tenant. After four failed searches it may use the reserved prefill time, and at least one slot, of an idle GPU or of one that is half free in a half-free metro.

Refusing early has a price. At three times the peak load, goodput is 5 to 9% lower than without it (simulated, 100 homes, six seeds).
In an overload's first seconds, busy replies can miss their goal of 150 ms at p99: one simulation of 60 homes gave 265 ms.
One tenant alone also cannot use an idle fleet's last slots: it gets 7 of one GPU's 8.
