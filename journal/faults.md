# Faults under load: what broke, and what was changed

The fault table of [docs/promises.md](../docs/promises.md) was run against code that had passed its own
tests and thousands of simulator seeds. The problems below showed up in the figures, or with a hostile
mock, and not as violations. All runs shared the machine with other programs, and the one run that broke
P4 had saturated it.

## Measuring the table

- Scenarios could not drain a router, silence a panel, make engines ignore cancels or fill the journal.
  Two events met on the same home only by chance. Those became scenario keys.
- On real processes the checker ignored a silent panel, so it could not have seen that violation. Silence
  is now a budget of 0, as it already was in the simulator.
- Gray-link detection is measured as engine starts on the affected homes, and not from a router's flag.
  That was 0 from the first moment, sooner than the flag can be set: a late pull simply loses.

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

Simulator, 3x from 20 Zipf tenants, after the first 3 s of refusals. Tenants 4 to 7 are the largest that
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

The onset is not solved. The only signal is a failed placement, so the fleet is already full when
shedding starts, and every tenant loses about a tenth for 3 s. A signal from the fleet's occupancy would
come earlier, and is untried.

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
| Call every request invalid | The same | A fault, once two tenants are refused with no completion between |
| Open many silent links | The router concluded that it was cut off, and gave up its session | Each home counts once, and nothing is accepted before `Hello` |
| Flood | Unlimited | 10,000 messages a second, then a ban of 30 s |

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
