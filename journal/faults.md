# Faults under load: what broke, and what was changed

The fault table that `docs/promises.md` had up to release 0.6.0 was run against code that had passed its own
tests and thousands of simulator seeds. The problems below showed up in the figures, or with a hostile
mock, and not as violations. All runs shared the machine with other programs, and the one run that broke
P4 had saturated it.

## Measuring the table

- Scenarios could not drain a router, silence a panel, make engines ignore cancels or fill the journal.
  Two events met on the same home only by chance. Those became scenario keys.
- On real processes the checker ignored a silent panel, so it could not have seen that violation. Silence
  is now a budget of 0, as it already was in the simulator.
- Gray-link detection is measured as engine starts on the affected homes, and not from a router's flag.
  That was 0 from the first moment, sooner than the flag can be set: a late pull simply loses. The report now has the
  flag too: see [gray-links.md](gray-links.md).

## A retry storm on the journal

A burst of 400 requests on 25 routers failed 433 requests with 503, over 3 s. The etcd client sends a try
to the next member after 100 ms, which is right for a dead leader. But a stalled batch also lets the next
one start, each try needed a new TLS connection, and losing tries had theirs aborted. A member that was
merely slow got 60 tries a second from each router. The simulator's journal has no CPU cost, so it could
not show this.

| Change | Effect |
|---|---|
| Dial one connection at a time, keep a loser's connection, and lengthen the timeout after one late answer | With 25 routers on 3 cores, the journal finished bootstrapping in 22 s. Before, it did not in 67 s |
| Space tries by half of the stall's duration, counted from the first try | 14 s. But one of 8 leader losses stalled writes for 532 ms |
| The same, counted from the first timeout | Chosen. At most 15 tries a second against hung members, down from 60. Leader losses stall 224 to 377 ms, as before |
| A cap on unanswered tries for each member | Not built: tries that a follower forwarded to the dead leader would fill it |

A later run of `leader-loss.toml` was worse than the first, and this change was the suspect. Without it,
on the same busy machine, the three windows were at 91.9%, 89.8% and 97.8%. With it again, they were at
92.1%, 99.7% and 99.4%. The other programs' load decides these figures, so they cannot rank the two.

With these changes the same burst had no 503. What remains: on those 3 saturated cores, pausing all replicas for
0.6 s still caused 2.5 s of 503s, and in a burst the commits are slow (see Herding).

## Overload

### The first controller: failed placements

It was replaced by the [second](#the-second-controller-occupancy), and is in commit d8246fc. Simulator, 3x from 20 Zipf tenants, after the first 3 s of refusals. Tenants 4 to 7 are the largest that
are within their fair share.

| Controller | Size | Tenants 4 to 7 served | Goodput | Routers' admitted shares |
|---|---|---|---|---|
| Compare a tenant's one-second rate with the level | 400 homes | 78 to 86% | 677/s | 32% to 100% |
| Compare its accumulated excess, with a level that never covers everyone | 400 homes | 99 to 100% | 676/s | 69% to 100% |
| Also aim higher the more a router refuses | 400 homes | 100% | 679/s | 75% to 77% |

The first had two faults. One router's sample of a mid-size tenant is a few requests a second, so noise
put it above the level. And nothing tied the routers together: one that left overload control searched
longer than the others, won, and never saw a failure again. On real processes with 100 homes that still
happened, so a quarter of the onset's failure rate now keeps a router in overload. That lifted the quiet
tenants from 98.4% to 100% on one seed and lowered them from 100% to 99.4% on another. It also kept the
short search on for too long after an overload, until the protected level was frozen at the release.
The reference metro at 2.05x (seed 3, 60 s) went from 98.47% to 98.64% with the table's changes, and
stayed there with the hysteresis.

What failed, on 100 homes:

| Idea | Result |
|---|---|
| Tolerate 3 s of the level, instead of 10 requests | The hot tenant stayed protected for seconds, and the others fell to 92% |
| Keep each GPU's last slot from tenants above their share | Others at 100%, but goodput fell from 172 to 159/s |
| Cut the level to 70-90% when a protected request fails | No gain at the onset |

It could not solve the onset. Its only signal was a failed placement, so the fleet was already full when
shedding started, and every tenant lost about a tenth for 3 s.

### The second controller: occupancy

[fair-shares.md](fair-shares.md) has its successor. All figures are from the simulator, on `quarter/overload.toml`, unless marked. Three measurements shaped it:

| Occupancy | 90% | 92% | 94% | 96% | 98% |
|---|---|---|---|---|---|
| Full searches that fail, prompts up to 3,000 tokens | 0 | 0 | 0.2% | 2% | 17% |
| Searches of 40 ms that fail | 10% | 16% | 29% | 46% | 79% |

- Goodput hardly depends on the occupancy above 88%, because a GPU's streams share it. A headroom of a tenth costs about 2%.
- A router's view, up to a second old, is within 0.03 of the true occupancy even in the onset.
- The reference metro at 2x runs at 95 to 97% after its reclaim. So no fixed threshold can serve both: the headroom must exist only in a real overload.

"Kept" is the share that tenants within their share got on time in the first 9 s of the overload by all tenants, and then in the
remaining 11 s. It is the range of two seeds or the mean of four or eight.

| Controller | Kept, onset | Kept, sustained | Notes |
|---|---|---|---|
| The first | 96.4% | 99.4% | The worst 3 s kept 90% |
| Steer by the share of reservations that pull | 95 to 96% | 91 to 94% | It needs no model of the fleet, but is noisy and oscillated. Higher gains gave 88% |
| Steer by occupancy; shed the tenants with the most recent service first | 98.5 to 99.1% | 98.3 to 98.9% | Busy p99 fell from 40 ms to 0: admitted requests stop failing, so the short search is not needed |
| Instead, thin each tenant by its excess over a fair level | 99.1% | 98.8% | Tenants near the level were hit by each peak |
| Instead, require an accumulated excess, as the first controller did | 97.9% | 98.0% | The level moves too much for that |
| Thin by excess; average refusals over 2.5 s instead of 1.5 s, weighted 0.8; a headroom of 10% instead of 8% | 100% | 99.9% | But the reference at 2x fell from 99.47 and 99.05% to 99.08 and 98.07% |
| **The same, only in an explicit overload state** | 99.98% | 99.9% | The reference at 2x is identical to the first controller's, with no request shed |

Later changes, each by itself:

| Change | Without | With |
|---|---|---|
| Thin by the exact level, limited to twice the excess over a slower level, instead of scaling each excess | Weights of 3 to 1 got 3.75 or 1.6 to 1 in the unit test's model | Within 15% of 3. With a limit of three times, the worst of 8 seeds kept 98.3% instead of 99.9% |
| Stay in overload while more than a fifth is shed. Found on real processes | 98.1% kept in the onset on 50 homes | 99.65% |
| Widen the headroom by up to 4 points while searches fail | Sustained busy p99 above 50 ms in 4 of 6 phases, with round trips of 35 to 80 ms | In none |
| Apply that only as refusals rise from 10% to 20% | A metro of 100 homes at about 3% above its capacity lost 1.0 point to it | 0.1 points |
| Count the neighbours' free slots, and give shed tenants a full search | A hot metro at 3x beside two at 2x served 82.6% | 85.6% |

The wider headroom comes from real processes at full size. With routers at 0.85 of a core, 4% of the admitted requests
failed at 92% occupancy and about 0.5% at 88%, at the same goodput. The simulator's routers never lag.

Not adopted:

| Idea | Result |
|---|---|
| Learn the occupancy at which searches fail, for workloads that run out of prefill time | 79% kept in sustained overload, against 99% with failures as the signal and a short search |
| Refuse the costliest requests first | Not built. The trace's longest prompts have short answers, so the prompt does not give the cost |
| Start the overload state with a fifth of the requests counted as refused | 99.77% against 99.65% on 50 homes: a tie |

What it does not solve, on the placement of commit d8246fc:

| Workload | First controller: kept in the onset | Second |
|---|---|---|
| Prompts of 2,000 to 5,000 tokens, which run out of prefill time at half of the slots | 94 to 96% | 91 to 95%. Sustained, both keep 99% or more |
| 20 homes | 93 to 94% | 95 to 98% |
| 8x from all tenants, on 60 homes | 74% | About 88% |

A metro that stays a few percent above its capacity loses up to 1.5 points to the headroom, against no shedding at all:
95.4 to 96.1% against 96.9% on the one such seed of 100 homes. The first controller had 95.9% there.

On real processes with 100 homes, one onset of six kept only 96.2%.

### At full size

`overload.toml` collapsed on one machine: 13,659 requests failed with 503. etcd shared 8 saturated cores with the
harness while the homes left 5 idle, and admission did not see the journal at all. [starvation.md](starvation.md) has the
journal's side. With 12 cores for etcd and the harness the run was valid, and showed the real miss. At 92% occupancy the free slots
number about 250, and the pulls of lagging routers held a similar number by arithmetic. About 1% of searches failed, which is
3 to 4% of the busy replies and so their p99.

Real processes, 400 homes, 3x from all tenants for 22 or 28 s. Rows with three values alternated with the first row on an idle machine.

| Router | Sustained busy p99 | Onset busy p99 | Kept, onset | Goodput |
|---|---|---|---|---|
| Release 0.3.0 | 58, 51, 22 ms | 205, 140, 133 ms | 97.7, 98.7, 98.3% | 686 to 698/s |
| A search that goes on while shedding keeps slots free, and a headroom that follows the loop's lag instead of failed searches | 32, 43, 31 ms | 76, 37, 31 ms | 99.2, 99.7, 99.5% | 688 to 699/s |
| That search with a fixed headroom of 11% or 14%, one run each on a busier machine | 78, 60 ms | 96, 57 ms | 100% | 679, 672/s |
| The second row with the two changes below, `TCP_NODELAY` and [gray-link backoff](#every-link-gray); release 0.3.0 had 37, 58 and 62 ms beside it | 16, 18, 23 ms | 20, 17, 48 ms | 100% | 690 to 699/s |

Saturation of the routers explains only some of the remaining slow refusals. Others had a period of 4 s, which matches the move
of the heap to huge pages, and a peak at second 28, which was probably a garbage collection of the load generator. Coalescing tokens for
100 ms would have cut the routers' CPU by a fifth, and was not adopted, because no token may wait more than 50 ms.

Then fairness, **simulated** on 60 homes with round trips of 35 to 80 ms. The figure is the share of requests that tenants within
their share lost over the whole overload, as a mean of 18 or 27 seeds. Differences below 0.15 points are noise.

| Change | Lost | Notes |
|---|---|---|
| None | 0.6 to 0.7% | The occupancy overshoots again 3 s after shedding starts, and tenants near the level are hit by each peak |
| **A pulse of headroom after a ramp** | 0.5% | Weighting it by the refusal share lost its gain |
| Raise the protected level by two standard errors, with the pulse | 0.1% | With 200 similar tenants nobody was shed, and the fleet filled |
| The same, only if the other tenants can make up for it | 0.2% | At 8x the onset kept 80% instead of 88% |
| **The same, and only while the occupancy is near its target** | 0.25% | 90% at 8x |
| Reset the mean refusal share at a ramp; a credit of 12 refusals; a higher gain | 0.6 to 0.7% | |
| On the chosen rule: 3 or 4 standard errors, a larger excess multiple, a credit at the onset | 0.2 to 0.4% | None helps a tenant just below the level, which one seed in 30 has |

Not adopted, also simulated:

| Idea | Result |
|---|---|
| A headroom of 11% for every size | Goodput on 100 homes fell to 95.0% of the peak, and 20 homes had slow refusals |
| The longer search outside an overload too | No gain at 2x and 2.1x |
| For long prompts, start shedding from the recent failures instead of the mean refusals | The onset kept 94 to 97% instead of 92%, and the sustained phase 92 to 97% instead of 99.9% |

## A stalled router

The checker's `late_start` came from two places. A request that waited in a socket during a stall got its
whole deadline afterwards, and an offer was checked when it was pulled and not when it was granted. The
router now knows its loop's last stall, and refuses both.

On real processes, one of three routers was stopped twice each for 0.5, 1 and 1.5 s, without telling the checker. Commit
d8246fc had 10 late starts. Now there are none, and 21 late refusals, whose requests completed on a retry.
So the count of violations did not fall: a stopped process cannot answer. At first these refusals were 503 `not_ready`,
which the checker does not time, and the violations seemed gone. They now have their own code, and are timed like a 429.

## Every link gray

`quarter/gray-links.toml`, shortened to that event: busy replies among about 770 requests.

| Router | Simulator, seeds 1 to 4 | Real processes, seed 1 |
|---|---|---|
| Commit d8246fc | 17 to 58 | 79, in the full scenario |
| A second search with a longer deadline, within the same 800 ms | 23 to 32, with the new placement | |
| And a wide first round when most homes are gray | 3 to 18 | 67 |
| The second search gets its own 800 ms | | 0, and 5 replies of 503 that completed on a retry |

The simulator hid most of the problem. On real TCP, all 67 searches were still waiting for replies when their 800 ms
ended. The price was a refusal of up to 1.6 s, and an allowance for it in the checker.
In the full scenario the share within 800 ms during that event was 14%, against 39% before. The two runs differ in
seed and placement too, and the cause was not isolated.

**The second search was removed** (commit d783682 has it), and only the wide first round was kept. Four of the
first 5,740 seeds of random faults got that late refusal while most homes were healthy. Requiring a majority
of slow homes left one seed in 10,000, most likely because TCP's backoff outlasts the fault. A prompt busy reply
that a client retries is a smaller harm than a condition on P4.

Removing it showed what it had hidden: 280 busy replies of 777 on real processes. The first failed searches
started load shedding, whose short searches then failed too. A search that fails after 0.5 s no longer counts
as load, which left 105 and 117. With samples that ignore the 800 ms target when most homes are gray, 94 and 88
remained. Those four runs shared their cores and are invalid, and the simulator shows neither effect.

### The cause: Nagle's algorithm, and a storm of reservations

"Real TCP" was the wrong explanation. Logging every frame at both ends, with `TCP_INFO`, showed that a frame took 150 ms from a
home to a router, and a grant 400 ms in the other direction. The router's socket held unsent bytes whenever one segment was
unacknowledged. Since commit 704e2b3, accepted sockets had no `TCP_NODELAY`: aiofastnet sets it only if the socket's `proto` is
`IPPROTO_TCP`, and `socket.create_server` leaves 0. That also explains the fall from 39% to 15%.

With that fixed, the first second still had 22 reservations for each request. A search sent up to six rounds before any reply could
arrive, and their holds made the nodes decline. Its deadline, fixed from the old median, then rejected pulls that did arrive.

| Real processes, that event alone, seed 1, one run each | Busy of 782 | Within 800 ms | Reservations in the first second |
|---|---|---|---|
| Commit 06f0706 | 83 | 13% | 1,369 |
| `TCP_NODELAY` | 31 | 41% | 1,557 |
| And a search that follows its observed round trip (before its last two refinements) | 1 | 41% | 411 |

In the full scenario, alternating on seeds 11 to 13, commit 06f0706 had 67, 65 and 79 busy replies and 14 to 16% within 800 ms. It
detected 95.3% of the links within 2 s. Commit 10ff0d9 had 0, 1 and 1, 38 to 43%, and 99.3%.

The [reduced simulator](placement.md#what-worked-in-030) reproduces the storm. It has eight onsets, each followed by 5 s of gray links
on which 5% of the messages are delayed. Each row adds to the one above, on seed 1:

| Change | Busy | Within 800 ms |
|---|---|---|
| None | 7.80% | 46.8% |
| Unanswered rounds back off | 5.16% | 48.4% |
| They ask only two GPUs | 3.98% | 51.2% |
| An overdue probe lowers a GPU's rank | 3.75% | 53.2% |
| A slow sample is confirmed at once, and the first round is narrow | 2.98% | 55.0% |
| The deadline stretches during the search | 0.47% | 54.3% |
| Rounds widen by the time left, holds keep reservations queued, and a slow search uses gray homes | 0.17% (0.49 and 0.50% on seeds 2 and 3) | 52.6% |

The stretch keeps P4, because a deadline is announced only with the acknowledgement and the refusal's 800 ms do not move. It needs a link
that has confirmed the delay, since a router's own stall delays a first reply too.

| Not adopted | Result |
|---|---|
| The median of each link's latest sample, unconfirmed | As good as confirming at once (0.44 and 0.75% against 0.47 and 0.69%), but one stall of the router could stretch deadlines |
| Stretching the 800 ms in the cost function too | 0.37% against 0.46% over three seeds, and 10 points fewer within 800 ms |
| Ranking noise that grows with the round trip | 0.15 to 0.29% against 0.39%, but no gain on a fleet of 40 homes |
| Counting slow failed searches as load again (full simulator) | No difference up to 1.5x. At 2x, 267 busy replies of 1,469 against 183, so that rule stays |

With 40 homes and 1,500-token prompts, 16 of 4,800 requests over 24 seeds still get a busy reply. So the test that once demanded none,
with the second search, now allows 1%.

## Herding

With 150 routers in the simulator, 21 of the 400 requests miss 800 ms. All are prompts of about 4,100
tokens, which only the two fastest classes can serve in time, and only with little ahead of them. Shorter
prompts take those GPUs, because an idle GPU's prefill time is priced low and nothing tells a router that
149 others have a burst too. With 25 routers, pricing prefill as if each GPU were full and sampling more
widely gave 99.1% against 98.0% on one seed. It was not adopted: [placement.md](placement.md) chose
that price for steady load, and one seed is too little to overturn it.

## A hostile node

A mock with a real credential, the best possible state and instant pulls failed 9 of 20 tests.

| Attack | Before | Now |
|---|---|---|
| Disconnect, garble a frame, or claim a reclaim after each grant | No loss of rank, so it won the request's next attempt too | The first loss is free. A loss of work granted after it is a fault |
| Call every request invalid | The same | A fault at the third change of tenant with no completion between, unless a working home has refused that tenant too |
| Open many silent links | The router concluded that it was cut off, and gave up its session | Each home counts once, and nothing is accepted before `Hello` |
| Flood | Unlimited | 10,000 messages a second, then a ban of 30 s |

The first rule for invalid requests penalized at the first change of tenant. Invalid requests end at once and
valid ones take seconds, so two tenants with a bad client penalized every healthy home that they reached. A
second attempt on another home would prove a refusal wrong, but would send every invalid prompt to two homes.
[placement.md](placement.md#a-home-that-refuses-one-tenant) has the later rule for one tenant.

Penalizing every lost attempt would be simpler. But one honest reclaim loses up to 24, which by
arithmetic keeps the home out of use for most of a minute after its power returns. The flood limit was
first checked in the router's tick. On 2 cores it never fired: ticks are skipped while the loop is
late, and a flood makes it late.

## A full journal

The small test with a 200 kB quota passed twice, and then left the journal unavailable for 105 s. Prompts
filled the quota between two checks, and the store then refused the very outcomes that would delete them.
[store.md](store.md) has the fix.

## Engines that ignore a cancel

The agent reported an attempt as stopped after 1 s, whatever the engine did. Unseen work is cancelled at
the cut and the watchdog acts 2.5 s later, so the new attempt overlapped the old one. That report now
waits 3 s. When power returns, the watchdog resumes such an engine, and it computes its old work until it
ends or is killed. Killing instead of suspending would avoid that, and cost every engine whose agent had
merely hung a reload of its model.
