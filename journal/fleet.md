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
row is in `router/saturation.py`. It gives up some goodput against the row before it, so that lasting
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
[The figures](#the-whole-fleet) are below. Nothing broke between 3 metros and 30.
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
than they can serve. Beside neighbours at 1x, a metro at 4x had 99.6%. We concluded that the goal at 2x needs
links to more than two neighbours, which [was wrong](#load-diffusion).

What went wrong in the second run:

- One server machine lost 65% of its busy time to the hypervisor. The report showed only a busy machine with
  idle processes, and the cause had to be read from `/proc/stat`. Reports now have `stolen_cores`. It does
  not make a run invalid, because one run is too little to set a limit.
- Starting and preparing 153 machines took 160 s, against 55 s for 18. That used the reserve for a retry,
  and the final fetches of three metros were cut off 70 s after the load.
- A trial with two metros had one request that got no reply for 3.8 s on an undisturbed router. The cause is
  unproven. That commit could close a socket of the etcd client under its transport, and a reused descriptor
  would have this effect. It did not recur in the 1.2 million requests after that bug was fixed.

## Load diffusion

The hot metro lacks about 220 requests/s, and only the metros two or three away have that much room.

These figures are from a reduced, uncommitted simulator: the production placer, overload control, ledger and
GPU model, without HTTP, journal or packet loss. It is about four times faster than the full one. With the old
rules it gave the hot metro 84.6%, where real machines had 84.1%. The ring has seven metros at 2x, with the hot
one at 3x and two reclaims as in `fleet.toml`, and a link costs 30 ms for each step along it.

The first look showed that links were not the limit. The hot metro shed 20% and spilled 5%, while a neighbour
stood at 82% occupancy. Neighbours were asked only after a failed round, and shedding prevents failed rounds.

| 100 homes a metro, seeds 1 to 3 | Hot metro | Worst other metro | Links of a router, at full size |
|---|---|---|---|
| Before | 83.0, 84.7, 86.5% | 99.7, 99.8, 99.7% | 560 |
| Homes dial four neighbours | 85.3, 86.9, 93.4% | 99.7, 99.3, 99.4% | 720 |
| **Diffusion** | 89.8, 94.8, 95.8% | 98.9, 97.6, 98.7% | 560 |
| Both | 92.2, 98.0, 97.6% | 98.3, 98.6, 99.6% | 720 |

| 400 homes a metro, seeds 1 to 3 | Hot metro | Worst other metro |
|---|---|---|
| Before | 82.7, 83.6, 80.4% | 99.78, 99.85, 99.81% |
| **Diffusion** | 97.9, 97.9, 91.2% | 99.89, 99.88, 99.93% |

Diffusion gains more than four neighbours do, and needs no link, message or setting. It has three parts. The
second figure below is the hardest case for a neighbour: it has lost 15% of its homes, and the metro beside it
all of them, at 2x. These are single runs with 400 homes, and the first is of a ring of six.

| Rule, added to those above it | Hot metro | Neighbour of a metro without homes |
|---|---|---|
| Before | 82.7% (ring of seven) | 97.3%; 98.2% with seed 2 |
| The first round samples neighbours once a tenth of the GPUs are full | 95.2% | Not run |
| A GPU keeps its headroom only for 1.5 s after it filled | 97.5% | **92.9%** |
| Neighbours' room is their free share beyond a tenth, not every slot but a GPU's last | 97.9% (ring of seven) | 97.1%; 97.5% with seed 2 |

The first part is the diffusion: the cost function already prices occupancy and round trips, so work moves
towards emptier metros. The second returns slots that the rounding had kept, a quarter of a GPU with 4. The
third makes the spilling metro shed before its neighbours do. With all metros at 3x, goodput fell by 1.4%. At 2x
even a metro three away serves 6% of its requests elsewhere, and those move if that neighbour is cut off.

What failed, mostly before the last changes to the overload control:

- **No headroom** gave the hot metro 99% with 100 homes, but both neighbours of a metro without homes fell to 65%.
- **Lifting the headroom by a wider signal** (the occupancy seen by the guest's router or the host's, a GPU's
  mean occupancy, its last decline) tied with the local timer, and the first two need a new field in a message.
- **Ranking a neighbour's GPU as full once only its headroom is left** is accurate, and doubled the hot metro's
  reservations: the bias towards neighbours is what moves load early.
- **Multiplying the neighbours' room by the number of routers** is right in the mean, as each router sees a fifth
  of their homes. It also multiplies the noise, and the hot metro shed 6 to 8% for false onsets. Applied to the
  old measure of room, it made 4% of searches fail with all metros at 3x.

A wrong decision: the neighbours' loss with 100 homes was put down to the start of the run, because it did not
appear with 400. [Real machines](#spilling) showed that it lasts. In that ring of five, the
reduced simulator gives the worst other metro 94.2 to 97.8% over four seeds, against 98.2 to 99.7% before, and
no gain in total. Nearly all of it is shedding after a false onset. Removing the second part does not help.
Requiring twice the rise in occupancy for an onset restored 98.5 to 99.7%, and was not tested against the
overload goals.

The chosen fix asks whose load rose. Full simulator, the same ring, seeds 1 to 4:

| An early onset needs | Hot metro | Worst other metro | Onset of 1.9x to 3x in three metros |
|---|---|---|---|
| Only a rise in occupancy | 87.2 to 89.3% | 94.4 to 98.3% | Tenants within their share keep 99.2 to 99.9% |
| The same, without diffusion | 82.2 to 87.7% | 98.2 to 99.4% | Not run |
| **Also 15% more requests in progress at this router** | 84.3 to 94.6% | 98.5 to 99.3% | Identical |
| Instead, 20% or 35% more arrivals | 85.9 to 96.4% | 88.8 to 99.2% | Identical, or worse |

Real processes on one machine, with 60 homes a metro and three seeds, did not confirm it. Seven of nine runs were invalid for
the load generator's lag. The hot metro had 73 to 77% with release 0.3.0, 80 to 83% with diffusion and 78 to 84% with the fix. Its
neighbour without a reclaim had 97 to 99%, 92 to 97% and 93 to 97%. So metros that small may still pay for a hot neighbour.

Open: a metro that does shed keeps a headroom, which a hot neighbour can take. That gave the 88.8% above.

## Power loss with packs, and herding again

Four runs shared 25 machines for 9 minutes. All records were to be copied at the end, and one load machine's
were refused, probably for their size. The machines were released before that was noticed, so one metro of the
power-loss run and half of each burst are unchecked. Copy and check the records after each run. In the two metros with records, all
20,109 acknowledged requests were fetched again.

The power losses were repeated on 8 machines. At commit 742531c all 14,976 acknowledged requests were fetched again with no
violation, but the run was invalid, because the routers' machines were saturated with 2 cores each. The same faults with 4 cores
gave [the run below](#power-loss-in-one-metro).

## Release 0.7.0

[The last section](#the-figures-of-release-070) has the full run. Four rehearsals came first. The first three had metros of 600, 400 and 150 homes
and one entry 48 ms away, on 25 machines. Each row is one run.

| Rehearsal | Clean at 1x | At 1.67x | Busy p99 at 3x | P4 violations |
|---|---|---|---|---|
| 2ff6e30, five routers in each metro, with power losses | 76.4% | 85.9% | 2.4 s | 13 |
| 120bda4, routers divided by homes, no power loss | 98.9% | 97.8% | 1.0 to 1.8 s by metro | 380, invalid |
| b2a52a9: a new limiter, cheaper routers, a key's bucket read during the search | 99.5% before the power losses | 98.6 and 99.3% in the intact metros | 0.2 to 0.5 s by metro | 0 |
| b693bee, all 270 routers with a tenth of the homes | 99.8% | Not run | 584 ms | 0 |

The first showed what no run on one machine had: with links to its neighbours' homes, a router at 150 requests/s used 0.9 of its core,
and discarded up to 23% of the requests that it had admitted (2,854 of 12,332).

- **Screening.** A timer's p99 lateness at about three quarters load predicts steal better than speed does: of 43 machines, four of the five above 1.4 ms
  later lost over 0.8 cores, against four of the other 38. The full run replaced the worst 40 of 252, and gave the worst that remained to the smallest metros.
- **Pinning routers to cores** raised their run-queue wait, probably because the machines' tunnel could not be kept off those cores. It was not kept.
- **Garbage collection** was a wrong guess: on three machines examined, no router paused for one under load.
- **Load on the entries' own machines** saves two of a stream's tunnel endpoints, without which the run would not fit 2,048 cores.
- **Granting a keyed request before its commit** would remove the largest cause of late streams. Every variant lets two routers start one key at once,
  or needs a write before a busy reply, so none was built.

Of the full run's 19 late starts, 10 were in one process of 15 agents. All had been acknowledged within 0.75 s. Two had begun in time and were
overtaken by shorter prompts. Their five machines were 81 to 89% busy, against a median of 65%. Run-queue waits of single agents were not examined,
so the cause is not proven. The four duplicates were not traced. The run was not repeated, and three small fixes followed it: the 1.5 s limit on a creation,
the identity of a witness's journal, and llama-server's cache key.

The smaller runs also had one URL at 1.5x (worst phase 99.31%) and own URLs at 1.8x (98.13%). In the one-URL run with conversations, the final fetches did not finish.
Flex work gave 1.96 times chat's tokens on 80 real homes, and 2.0 to 2.2 times on 60 to 80 simulated ones. Why 400 real homes on 20 cores gave 1.65 is not known.

## Results of releases up to 0.6.0

In this section, the "present rules" are those of releases 0.4.0 to 0.6.0. Release 0.7.0 replaced them.

Figures that are not marked as simulated come from real processes on virtual machines with AMD EPYC cores.
Their speed varies, and their network is a tunnel that takes 1 to 2 of each machine's cores. Homes ran 10
to 20 to a process, and so without watchdogs, behind TUN links. Each run was made once. Shares are of offered
streams with a first token within 800 ms. [The next section](#earlier-results) has older runs.

The runs under Spilling and Herding are of commit d8f0655, on the same 25 machines with 4 cores.
**Their reports are marked invalid, because the records of one load machine were lost.** Its
requests were sent, but are neither counted nor checked. No machine with records was saturated, and no link
emulator was more than 8 ms late at p99.

### Power loss in one metro

One metro of 100 homes at 110 requests/s for 170 s, at commit 53bfb79, with the `quarter/` scenarios' GPUs and links. It had 3
machines with a replica, 2 with two routers, 2 with homes and 1 with load. Every power loss dropped the unsynced writes under
`--data-dir`: a file that was appended to twice a second came back empty each time.

**All 15,122 acknowledged requests completed and were fetched again by ID.** The run is valid, and had no violation and no restarted
stream. 11,723 of them arrived before the last power loss.

| Machines that lost power | At second | For | Effect on new requests |
|---|---|---|---|
| Two of the 4 routers | 10 | 5 s | One second at 81% |
| One replica | 28 | 4 s | Each second stayed above 99% |
| All replicas | 48 | 4 s | None served for 8 s |
| All routers | 73 | 3 s | None served for 7 s |
| All replicas and routers | 98 | 4 s | None served for 8 s |
| The same, and one replica returned with an empty disk | 131 | 4 s | None served for 8 s |

A repeat at commit 44d8114, with seed 61, also had no violation, and all 15,224 acknowledged requests were fetched again. It is marked
invalid, because two replicas saturated their single cores.

### Spilling

At the 18,000 requests/s step of `scenarios/fleet.toml`, the hot metro is offered 900/s and its homes serve
about 680/s. The others are at 600/s, and one of its two neighbours has lost 15% of its homes. The columns
compare the present rules with those of release 0.3.0, which asked neighbours only from the second round.

**Simulated** at full size: the hot metro and the three on each side, closed into a ring, for 25 s after a step
from half that load, with the reclaims complete. Placement and admission are those of commit e367564. Routers'
CPU time is not simulated, and real routers at 180 requests/s each are near the limit of a core.

| 7 metros of 400 homes, simulated | Earlier rules, seed 1 | Seed 1 | Seed 2 |
|---|---|---|---|
| **The hot metro** | 85.0% | **96.4%** | **96.3%** |
| The same, in the last 15 s | 82.9% | 94.9% | 94.5% |
| The worst of the others | 99.60% | 99.88% | 99.91% |
| All seven | 96.93% | 99.25% | 99.22% |
| Served in another metro: of the hot one's requests | 6% | 23% | 24% |
| Of its neighbours' | 0 to 3% | 10 to 18% | 9 to 19% |

The whole fleet was not run with these rules, so its goal of 99% at that step is not shown on real machines.

**Real processes** at a quarter of that size and load: five metros of 100 homes, with 2 routers and 1 replica
each, in seconds 10 to 35. The fifth metro has no records, and under the earlier rules another was stopped before
it had fetched its requests again. No violation was found.

| 5 metros of 100 homes | Earlier rules | Commit d8f0655 |
|---|---|---|
| The hot metro | 83.3% | 91.1% |
| Its neighbour with all of its homes | 100% | **98.3%** |
| Its neighbour with a reclaim | 99.8% | **97.7%** |
| A metro with a reclaim, two away | 97.9% | 98.2% |
| All four | 94.0% | 95.8% |

**Miss: the neighbours' own customers got busy replies.** Spilled work held their occupancy close to the level
at which shedding begins, and a small metro's fluctuations then look like the onset of
an overload. No accepted request missed its deadline. Since commit 3b7ef5f an onset also needs a rise in a
router's own requests. **Simulated** with four seeds, the worst of the other metros then has 98.5 to 99.3%, against
94.4 to 98.3% without that rule and 98.2 to 99.4% under the earlier rules. On separate machines it is untested.

### Herding

`scenarios/herding.toml`; four bursts had 99.75% within 800 ms. The run is marked invalid, because one of the two load machines' records were lost.
Allow a minute before `--start-at`:
the 60,000 TLS handshakes saturate the machines of routers and homes, and 31 sessions ended and were renewed.

| Machines | Each runs | Busy cores of 4 before a burst, median | In the 5 s after one, highest |
|---|---|---|---|
| 10 | 15 routers, at 0.05 cores each | 1.7 | 2.3 |
| 10 | 40 homes, whose agents take 0.018 cores each | 2.4 | 3.1 |
| 3 | A replica. The leader takes 1.6 cores | 0.8 | 2.5 |
| 2 | Load, with a p99 lag of 15 ms | 0.4 | 1.1 |

### 17 of the 30 metros

The latest large run predates the present [spilling](#spilling), and has **57% of the fleet**, which is what the budget for machines allowed: the first 17 metros
of `scenarios/fleet.toml`, with the same load for each, at commit 4c068fe. That is 6,800 homes, 85 routers
and 51 replicas on 153 machines, most with 8 cores. Each metro had 3 machines with routers and a replica, 4 with homes, and 2
of 4 cores with load. During the first step a machine with two routers lost power, then one with a router
and a journal's leader, each for 8 s, and one metro was cut off from its clients and the rest for 19 s. The
table leaves that metro out. The hot metro and the faults weigh almost twice as much as among 30 metros.

| Load for each metro, plus 300/s in the hot one | 300/s (1x) | 600/s (2x) | 900/s (3x) |
|---|---|---|---|
| Seconds, and requests | 60; 306,171 | 40; 396,253 | 20; 294,889 |
| **Within 800 ms** (goal) | **99.87%** (99.9%) | **97.79%** (99%) | 71.8% |
| The 9 metros with no reclaim, fault or extra load | 99.95% | 99.84% | 76.4% |
| 3 metros with a 15% reclaim | 99.97% | 99.50% | 65.5% |
| A fourth, with a starved router machine | 99.13% | 90.4% | 62.9% |
| The hot metro, at 2, 3 and 4 times the peak load | 99.93% | 84.1% | 56.9% |
| The 2 metros with a power loss | 99.59%, 99.82% | 99.90%, 99.85% | 74.2%, 75.8% |
| Accepted and on time | 99.95% | 99.72% | 99.82% |
| Goodput | 5,099/s | 9,710/s | 10,635/s |
| First token: p50, and p99 of served streams | 296, 600 ms | 355, 749 ms | 475, 772 ms |
| Busy replies, and their p99 | 52; 449 ms | 6,660; 477 ms | 81,808; 218 ms |
| Restarted streams | 0.07% | 0 | 0 |
| Router CPU for each offered request | 7.1 ms | 5.3 ms | 4.0 ms |
| Busy cores, median and highest: servers, of 8 | 3.3, 6.2 | 3.8, 6.4 | 4.0, 6.3 |
| Homes, of 8 | 3.2, 5.2 | 4.2, 6.0 | 4.4, 6.2 |
| Load, of 4 | 1.6, 2.9 | 2.1, 2.8 | 2.3, 2.9 |
| Load generator's lag, p99 | 3.1 ms | 4.3 ms | 6.0 ms |
| Link emulator's p99 lateness in its worst 5 s, median and highest machine | 1.7, 6.8 ms | 1.8, 28 ms | 1.4, 9.4 ms |

- **The report marks the run invalid,** for two reasons. One machine's link emulator was 28 ms late for
  5 s; no other exceeded 8 ms. And 5 of the 34 load machines were stopped before they had fetched their
  requests again, to stay within the budget.
- **No violation of P1 to P3 was found.** All 959,413 accepted requests completed, and 800,014 of them were
  fetched again by ID. No generation was duplicated.
- **P4 was violated 7 times,** by one router at 2x, which replied or started 0.35 to 0.55 s after the deadline.
- **Two machines were starved by their hypervisor.** Steal time was 65% of the busy time on that router's
  machine and 42% on the late emulator's, against a median of 4%. The other three routers of that metro
  stayed above 99.3% at 2x.
- **Both share goals were missed.** Without the starved metro the first step has 99.92%, and the second
  98.26%. The rest of that miss is the hot metro. Without both metros the second step has 99.77%.
- **Busy replies at 3x missed their p99 of 50 ms.** In the last 15 s it was 179 ms, and at least 138 ms in
  every metro, because over 1% of them followed a full search. Goodput was then 10,438/s, and no router lost
  its session or its journal.
- The cut-off metro was back at 99% 4 s after it healed. Its neighbours had 99.71% and 99.95%.

### The run at full size

The only run at full size is older still: commit b450f87 on 240 machines with 8 cores, with 12,000 homes, 150
routers and 90 replicas, two power losses and one metro cut off. The table leaves that metro out.

| Load on the fleet, plus 300/s in the hot metro | 9,000/s | 18,000/s | 27,000/s |
|---|---|---|---|
| **Within 800 ms** (goal) | **99.87%** (99.9%) | **97.65%** (99%) | 70.5% |
| Goodput | 8,996/s | 17,431/s | 19,029/s |
| Busy replies, and their p99 | 68; 367 ms | 9,679; 350 ms | 146,432; 234 ms |
| Router CPU for each offered request | 7.8 ms | 6.1 ms | 4.5 ms |
| Busy cores of the busiest machine | 5.2 | 5.9 | 5.9 |
| Load generator's lag, p99 | 2.2 ms | 2.5 ms | 3.5 ms |

All 1,671,245 accepted requests completed and were fetched again. **P4 was violated 14 times,** both share
goals were missed, and the report marks the run invalid, because the link emulator of 2 machines was more than
20 ms late. [The next section](#the-whole-fleet) has the details.

### From 1 metro to 30

One metro alone, three times (commit 8649c57), against that run's 20 undisturbed metros.

| | 1 metro | 30 metros |
|---|---|---|
| First token p99 at 300 requests/s a metro | 572, 574, 609 ms | 584 ms, median |
| Router CPU per request | 7.5, 8.0, 8.7 ms | 7.9 ms |
| First token p99 of served streams at 600 requests/s | 756, 775, 775 ms | 776 ms, median |
| Router CPU per request | 5.8, 5.9, 6.6 ms | 6.0 ms |

## Earlier results

The machines had 8 cores, and homes ran 20 to a process.

### The whole fleet

`scenarios/fleet.toml` at commit b450f87 on 240 machines: 12,000
homes, 150 routers, 90 replicas. Each metro had 3 machines with routers and a replica, 4 with homes and 1
with load. During the first step, a machine with two routers lost power, then one with two routers and a
journal's leader, each for 8 s, and one metro was cut off from its clients and the rest for 18 s. The
table leaves that metro out.

| Load on the fleet, plus 300/s in the hot metro | 9,000/s | 18,000/s | 27,000/s |
|---|---|---|---|
| Seconds, and requests | 60; 540,020 | 40; 707,788 | 20; 528,582 |
| **Within 800 ms** (goal) | **99.87%** (99.9%) | **97.65%** (99%) | 70.5% |
| The 20 metros with no reclaim, fault or extra load | 99.94% | 99.25% | 73.6% |
| The 6 metros with a 15% reclaim | 99.93% | 97.66% | 62.7% |
| The hot metro, at 2, 3 and 4 times the peak load | 99.55% | 74.3% | 54.3% |
| The 2 metros with a power loss | 99.24%, 99.41% | 99.03%, 99.30% | 73.3%, 74.0% |
| Accepted and on time | 99.97% | 99.88% | 99.59% |
| Goodput | 8,996/s | 17,431/s | 19,029/s |
| First token: p50, and p99 of served streams | 233, 679 ms | 351, 800 ms | 462, 907 ms |
| Busy replies, and their p99 | 68; 367 ms | 9,679; 350 ms | 146,432; 234 ms |
| Restarted streams | 0.04% | 0 | 0 |
| Router CPU for each offered request | 7.8 ms | 6.1 ms | 4.5 ms |
| Busy cores of 8, median and highest: servers | 3.2, 5.2 | 3.9, 5.9 | 4.0, 5.8 |
| Homes | 3.2, 4.6 | 4.3, 5.6 | 4.4, 5.9 |
| Load | 2.8, 5.1 | 3.8, 5.4 | 4.0, 5.3 |
| Load generator's lag, p99 | 2.2 ms | 2.5 ms | 3.5 ms |
| Link emulator's p99 lateness in its worst 5 s, median and highest machine | 2.8, 23 ms | 3.7, 12 ms | 4.2, 12 ms |

- **P1 to P3 held.** All 1,671,245 requests accepted after the warm-up, in all 30 metros, completed and
  were fetched again by ID. No generation was duplicated.
- **P4 was violated 14 times.** One request reached a router 0.3 s after its restart, and started 0.5 s
  after its deadline. The other 13 were sent within half a second at 27,000/s, to three routers on two
  machines of one metro, and were refused or started 0.3 to 0.7 s after their deadline. About half of
  the connections to those routers stalled while the others were answered, which points to the tunnel.
- **Both share goals were missed.** At 9,000/s the power losses and the hot metro cause the miss. At
  18,000/s the hot metro's routers are saturated, and its neighbours have no room to spare; reclaimed
  metros are short of GPUs.
- At 27,000/s goodput was the highest of the three steps, and no router lost its session or its journal.
- The report marks the run invalid, because the link emulator of 2 machines was more than 20 ms late.
- The cut-off metro was back at 99% 3 s after it healed. Its neighbours had 99.82% and 99.92%.
- Merging and checking 250 MB of records took 3 minutes on one core.

### Three metros that help each other

400 homes and 300 requests/s each, on 24 machines at commit 412487d. There was no violation.

| Situation | That metro | Its requests on neighbours' homes | The other metros |
|---|---|---|---|
| 2.5 times the load for 30 s | 99.27% | 6.5% | 99.91%, 99.92% |
| 70% of the homes lose their power | 99.70% | 22% | 99.93%, 99.96% |
| The same, while one neighbour has no routers | 99.60% | 28%, nine tenths of them on that neighbour's | 99.90% |
| All 5 routers are killed and restarted at once | 99% from 6 s after the kill | | 99.93%, 99.97% |

### Power loss

Three metros of 200 homes and 150 requests/s, with replicas and routers on separate machines, at commit
412487d. The disks under `--data-dir` lost their unsynced writes: a test file of 1 MB came back empty.
**All 59,325 acknowledged requests completed and were fetched again, with no violation.**

| Machines that lost power | For | Effect on the metro's new requests |
|---|---|---|
| A follower; the leader | 5 to 8 s | Each second stayed above 99% |
| Two of the 4 routers | 8 s | One second at 86% |
| All routers | 3 s | None served for 7 s |
| The leader and a follower | 8 s | 503 for 17 s |
| All replicas | 5 s | 503 for 15 s |
| All replicas and all routers | 6 s | None served for 15 s |

Each outage includes 4 to 6 s in which the harness and the processes start with a cold page cache.

### The whole fleet in the simulator

**Simulated**, at commit eaeab20: the first 30 s of `scenarios/fleet.toml`, with each reclaim spread over
20 s and no fault from outside. Of 186,195 requests, 99.90% started within 800 ms, with a p99 of 554 ms,
no busy reply and no violation. It took 31 minutes of one core.

## The figures of release 0.7.0

That release's scenario had 150 routers and no restarts.

`scenarios/fleet.toml` ran once, at commit b8eac97, on 252 shared VMs with 8 cores each; screening had replaced 40 of them.
It has 12,000 homes with the realistic engines and 2% gray links, in 30 metros with 150 routers. Tenants of unequal cost call three
[entries](../docs/metros.md#forwarding), which have 120 more routers and are 30 to 70 ms away. Half of the requests have an idempotency key.
Homes ran 15 to a process, without watchdogs, and clients used no load balancer.
That commit precedes the last three fixes of release 0.7.0 and all later ones, and its checker allowed duplicate generations.

The first step also had 1,700 flex requests/s, a reclaim in six metros and three power losses of 5 s. Two hit one machine with routers and a replica.
The third hit all three of Denver's, and one of those never returned.

| Requests/s, and duration | 9,000 for 60 s | 15,000 for 40 s | 27,000 for 20 s |
|---|---|---|---|
| Valid metros with homes | 29 | 30 | 30 |
| [Clean](../docs/results.md) | 98.75% | **99.07%** (goal 99%) | 66.26% |
| Without the invalid metro | 98.74% | | |
| Without Denver, with or without the invalid metro | **99.36%** (goal 99.5%) | 99.06% | 66.26% |
| Completed within the deadline | 10,383/s | 14,998/s | **18,918/s** |
| Busy replies, and their p99 | 6; 461 ms | 14; 266 ms | 156,873; **360 ms** (goal 150) |

All 1,607,534 requests acknowledged after the warm-up completed and were fetched again, and the checker found no violation of P1 to P3. The misses were these:

- **P4 was violated 19 times,** all at 27,000/s: a request reached its engine 0.3 to 0.6 s after its deadline. All 19 ran on five of the eight busiest
  machines with homes, so their agents or engines probably waited for a core.
- At 9,000/s, three quarters of the late streams had 4,000 or more prompt tokens, and most of those also waited for their key's commit.
  One metro, whose servers lost up to two cores to the hypervisor, had 96.0%. Without it and Denver the step has 99.51%.
- Busy replies were slowest in the overload's first 4 s. Later, each second's p99 was 158 to 189 ms, including the hop.
- Denver's requests with a key got 503 for 15 s. Four generations were duplicated in the two metros that lost one machine.

### Smaller runs

Each ran once, at the same commit, with 400 homes on 7 to 9 VMs and no load balancer. None had a violation. An asterisk marks a run that is invalid for a stalled machine. The conversations run with one URL also left its final fetches unfinished.

| Clean streams | One URL | Each metro's own URL |
|---|---|---|
| `one-url.toml` at 1.6x, worst phase | 99.11% | 99.53% |
| At 1.7x | 98.20% | 98.94%* |
| With conversations | 64.29%* | 65.16%* |

| Clean streams | 0.7.0 | 0.6.0 |
|---|---|---|
| `evening-reclaim.toml` | 99.66% | 99.34% |
| `gray-links.toml`, while up to 4% are gray | 99.985% | 99.985% |
| While every link is gray | 50.4% | 46.5% |

When `realistic.toml`'s reclaim was announced 30 s ahead, it cut no stream.
