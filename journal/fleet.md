# The testbed on several machines

## Problem

One metro at twice its load fills a 32-core machine, and the fleet has 30. Only separate machines can
also lose power for real. The harness must not need a remote shell or a command server, home links
must stay shaped at packet level, and a machine that is killed must not take its evidence along.

## Coordination

| Option | Result |
|---|---|
| A coordinator that starts machines and streams their records | Rejected: it is a command server, and a partition would cut the evidence off |
| Each machine generates the load from the seed | Rejected: generating and writing the fleet's 1.9 million requests takes 53 s |
| **One copied directory and a start time** | Chosen. Every machine derives all addresses from the machines file. The fleet's bundle is 26 MB |

The start time is the weak point. Deriving it from each machine's clock, by rounding, gave two values
20 s apart in one trial. `report` refuses such records, and marks a run whose metro was not ready in
time. A metro needs about 13 s from the launch.

Repeating the command after a power loss is the restart. It must never bootstrap: a journal that had
lost all three disks would otherwise come back empty and healthy. So only a launch before second 0 may.

## Home links

The emulated addresses exist on one machine only, and the network between machines drops them.

| Option | Result |
|---|---|
| A TCP proxy on each machine | Rejected: the router's TCP would see neither the loss nor the delay |
| A tunnel between the machines' emulated networks | Rejected: one more copy of each packet, and a route for each machine |
| **NAT behind the shapers** | Chosen. TCP runs end to end, and real homes are behind NAT too |

Homes use 240.0.0.0/8, because the single-machine range 10.0.0.0/8 is where real machines usually are.
A neighbour's routers are reached through one more shaper, chosen by the machine's address.

## Records

Summaries for each metro would be small, but a spilled request has its engine's record in another
metro, and quantiles do not merge. The full records compress to about 130 bytes for each request, so
they are merged exactly, in one process.

Events on a journal's leader are refused instead of supported. Each machine would look the leader up
by itself, and a slow one could kill the successor too.

## What the first runs found: a saturated router

Three metros ran at the first try, but the hot one had 605 violations of P4: replies 1 to 5 s late.
Its routers were at 0.97 to 1.0 of a core. The simulator cannot show this, because code takes no time
there, and no single-machine run had given a router that much load. There were two causes.

1. **uvloop accepts one connection in each iteration of its loop.** 200 waiting connections took 201
   iterations, against 4 on asyncio's loop. With iterations of 50 ms, a client that needed a new
   connection waited in the kernel's backlog, before the router started its deadline.
2. **Admission saw only failed placements.** The fleet had room, so the router kept accepting.

Each row is one run of a metro with only 3 routers, offered 200 and then 300 requests/s each. The rows
ran on different machines, whose speed differs by about 15%.

| Router | Goodput at 600/s | At 900/s | Accepted and on time at 900/s | P4 violations |
|---|---|---|---|---|
| Before | 575 | 362 | 48.5% | 8,046 |
| Accepts its whole backlog | 583 | 316 | 60.7% | 25 |
| And a placement counts as failed while the loop lags 25 ms | 529 | 477 | 95.4% | 0 |
| Instead, with a probability that rises with the lag | 526 | 477 | 94.8% | 0 |
| Instead, refuses a share that rises with the lag | 593 | 648 | 98.1% | 0 |
| **The same, and each refusal counts as a failed placement** | 581 | 573 | 97.3% | 0 |

Accepting faster alone lowered goodput: the slow accept had been an accidental throttle. Going through
the fair-share control alone oscillated with a period near 10 s, because it averages over a second and
a stream costs CPU for seconds after its admission. Refusing directly reacts within 200 ms. The last
row is in `router/loop_lag.py`. It gives up some goodput against the row before it, so that lasting
saturation falls on the tenants above their share and not on everyone.

The first power-loss run had 194 late replies, which began when the first router returned after every
router of a metro had lost power: it got the whole metro's new connections at once. The same faults
gave none after this change.

## Herding at full size

150 routers and 400 homes had never started on one machine. On separate machines they started at the first
try, with no change to the harness. The expected problems were smaller than feared:

| Suspect | Measured |
|---|---|
| 60,000 handshakes | They saturate 80 cores for about 25 s. 42 to 60 sessions ended meanwhile, and all were renewed |
| A ping on each link each second | 0.04 cores for a router, 0.02 for an agent |
| 150 sessions | 1.3 to 1.6 cores of the etcd leader |
| Commits in the burst | The slowest acknowledgement took 0.2 to 0.4 s, and no late request waited for one |
| The load generator | 400 requests leave within 20 ms |

| Commit | Of 400, within 800 ms | Late requests, mean: to the engine; own prefill; other prefills and the way back |
|---|---|---|
| 956b0ca, on 14 machines with 8 cores | 382, 386 | 230; 474; 219 ms |
| b3447a1, with [the longer search for long prompts](placement.md), on 25 with 4 | 399, 392, 400 | 330; 491; 40 ms |

So the long prompts no longer queue behind short ones, and the remaining misses are spent in the search.

## The full fleet

It ran once, on 1,920 cores for 7 minutes, so the three loads are steps of one run.
[docs/fleet.md](../docs/fleet.md#measured-results) has the figures. Nothing broke between 3 metros and 30.
The scenario was fixed before the run, and its hot metro is what misses the 18,000/s goal most: that step
offers it three times the peak load, and no metro served more than about 2.3 times while its neighbours
were at twice theirs. Without the hot metro the step has 98.90%.

A wrong guess: a metro's links to its neighbours' homes, 560 for each router instead of 400, were expected
to raise the CPU per request by more than a tenth. The difference is within that between machines.

The simulator needs 31 minutes for 30 s of the fleet at 9,000/s. Runs at twice and three times that load
were stopped after 33 minutes, about half done, because the real run had overtaken them.

## Why that run missed, and a second run with 17 metros

| Miss | Cause | Change | With 17 metros |
|---|---|---|---|
| Invalid | Delay lines waited for a core | [Real-time priority](link-emulation.md#priority) | Their wait fell from 23% of the time to at most 4%. One machine was still late, by steal time |
| 13 violations of P4 | On one router, half of the connections stalled for 1.2 s in both directions while the others were answered in 30 to 200 ms, refusals included. So neither its loop nor the journal stalled | Two load machines for each metro, to halve the traffic in each tunnel | No such stall |
| The hot metro at 74% | Spilling left room unused, see below | A smaller headroom, and shedding that counts the neighbours' room | 84% |
| About 120 late requests for each power loss | Streams that waited for the client's timeout, busy replies of the survivors, and a restarted router's 560 handshakes | None of its own | 74 and 32 |

Spilling, **simulated** at commit 956b0ca with three metros of 100 homes, two at 2x and one at 3x, for 20 s
with one seed:

| Rule | Hot metro | Worse neighbour |
|---|---|---|
| No spilling | 76.8% | 99.83% |
| A GPU keeps a quarter of its slots | 82.6% | 99.80% |
| **A tenth** | 86.6% | 99.60% |
| A tenth, and no limit on the prefill backlog | 85.6% | 99.83% |
| None | 88.7% | 99.13% |
| A quarter, and tenants above their share also ask neighbours | 85.3% | 99.76% |
| A tenth, and the same | 91.8% | 99.56% |

Their short search ended before the round that samples neighbours. The new overload control gives admitted
requests a full search instead. No rule reaches 99%, because the three metros together are offered more
than they can serve. Beside neighbours at 1x, a metro at 4x had 99.6%. Reaching the goal at 2x would need
links to more than two neighbours.

What went wrong in the second run:

- One server machine lost 65% of its busy time to the hypervisor. The report showed only a busy machine with
  idle processes, and the cause had to be read from `/proc/stat`. Reports now have `stolen_cores`. It does
  not make a run invalid, because one run is too little to set a limit.
- Starting and preparing 153 machines took 160 s, against 55 s for 18. That used the reserve for a retry,
  and the final fetches of three metros were cut off 70 s after the load.
- A trial with two metros had one request that got no reply for 3.8 s on an undisturbed router. The cause is
  unproven. That commit could close a socket of the etcd client under its transport, and a reused descriptor
  would have this effect. It did not recur in the 1.2 million requests after that bug was fixed.

Open: a restarted router does its handshakes back to back, so for 2 s its replies take up to 2 s, 503s
included. Accepting only a few links in each iteration of the loop is untried.
