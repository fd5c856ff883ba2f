# Herding with 150 routers on one machine

## Problem

`herding.toml` has 60,000 links and a burst of 400 requests. On one 32-core machine its runs were invalid, because the load
generator lagged by 0.1 s. Release 0.5.0 had 96.9% of the burst's second within 800 ms, and 0.4.0 98.8%, in one run each.
`docs/promises.md` of release 0.6.0 (commit 6a48a01) has the result: valid runs, 99.0% over five seeds, and two seeds below the goal.

Below, "late" counts requests of a burst's 400, and "engine" is the time until the prompt reached an engine, as p50/p90 in ms.

## Where the time went

Before the burst, 20 of 32 cores were busy with 50,000 pings a second: routers 7, agents 6.4, delay lines 3.5 and etcd 2.8. The burst
adds about 4 s of CPU time, so over 100 processes were runnable for its first 0.4 s. A ping cost about 130 µs at each end. Half of a delay line's time
was in the kernel's wake-ups.

On a VM that other programs also used, 0.5.0 failed 481 and 449 requests with `journal_unavailable`. The kernel gives all threads of a
replica the weight of one router. Commits then took over 100 ms, so each router repeated its writes on the other members,
over new TLS connections. **That amplification is unchanged**, and returns whenever etcd lacks cores.

## The testbed and the idle cost

One run each with seed 31 and 10 homes to a process, on the shared VM. The last two rows are two bursts of one run with 25 homes to a process.

| Change | Effect | Kept |
|---|---|---|
| Load workers at real-time priority | Lag p99 120 → 41 ms | Yes |
| A worker for each 50 simultaneous requests, 8 instead of 3 | Lag 15-44 → 9-11 ms, on another VM | Yes |
| `GOGC=400` and `GOMAXPROCS=4` for etcd | 3.0 → 2.6 cores, and still 368 failures | No |
| Nice -20 for the replicas' sessions | No failure, but 144 late with huge pages and 207 under a profiler. 7 cores idled while 90 processes were runnable | No |
| Huge pages for the heaps | No gain | No |
| 6 cores for the journal alone | No failure, and 16 late, together with the next two rows | Yes |
| aiofastnet for dialled links, and one computation of the states for many pings | Agents 6.1 → 5.2 cores. In the final runs, 4.9 → 3.6. They were not measured apart: the profile gave TLS about 45% and the states 20% | Yes |
| Slices only with 16 requests or more | Routers 7.3 → 7.1 cores. In the final runs, 5.7 → 5.4 | Yes |
| Delay lines wake on a common grid of 1 ms | 14.5 → 13.3 cores for routers, agents and delay lines; late 12, 7 → 6, 1 | |
| Of 2 ms | 11.8 cores; late 5, 3. The median packet is 2.9 ms late instead of 0.6 | Yes |

`SCHED_BATCH`, separate cores for the delay lines, and separate cores for the homes made no clear difference. Rebuilding the pools in the tick, and not
at a burst's first request, cost about 0.3 cores and gained nothing: 72 late in 12 bursts against 71. Without the agents' early announcement of
prefixes, two bursts had 2 and 0 late against 13 and 2. The repeat of that comparison was lost to a VM with steal, so it remains a lead.
Postponing pings during a burst was not built, because it would age the reports and help only on a shared machine.

## Release 0.5.0 had regressed

Both releases ran alternately in the new testbed on an idle VM, with four bursts for each seed. All runs were valid.

| Seeds 101, 102, 103 | 0.4.0 | 0.5.0 |
|---|---|---|
| Late, of 1,600 | 30, 16, 9 | 38, 24, 19 |
| Engine p50, mean of four bursts | 195, 159, 162 | 207, 192, 201 |
| Routers' cores between bursts | 5.1, 4.8, 4.9 | 6.3, 5.8, 5.5 |

Waiting for a core counts as loop lag, so nearly every idle router read its links in slices. That explains about 0.3 of the 0.9 cores. The rest was not traced.

## Placement

Nearly all late requests have about 4,100 tokens. A burst has 45 of them on average, for 40 RTX 5090s (390 ms) and 110 RTX 4090s (550 ms).
Short prompts all ranked the RTX 3090s first, and their holds made those look backlogged. They then searched on for a better offer, with 8
reservations for each request, and took the fast GPUs. The 200 slower GPUs got 2% of the burst.

The figures are from a reduced, uncommitted simulator: the production placer and ledger, with 150 routers and random delays for waiting processes,
calibrated on real runs. Each is the mean of 80 or 100 bursts. Differences under 0.4 are ties.

| Change | Late | Reservations | Kept |
|---|---|---|---|
| None | 5.6 | 8.0 | |
| Alone: grant earlier by the request's time in its socket; by the first reply's lag; by both | 4.6; 4.8; 4.1 | 7.8 | Both |
| Alone: each chosen GPU worsens the rank of its own class | 6.1 | 5.2 | No: short prompts move to the fast GPUs |
| Alone: of all GPUs that are not slower | 3.9 | 7.0 | |
| That, with a factor of 1.25, and both lags | 2.4 | 7.3 | In a burst |
| Plus: the lags count when an offer is judged | 1.9 | 7.3 | Yes |
| Plus: no search beyond a timely offer | 2.1, of which 0.45 busy | 4.4 | In a burst |
| Plus: a new backlog counts as a GPU that a burst has filled, and the burst must be detected (commit ecff9e1) | 1.7, none busy | 5.3 | Yes |
| Plus: the first rounds ask for 800 ms, and earlier searches join the burst (commit 630bb03; new seeds, where the first row has 5.5) | 1.15 | 4.7 | Yes |

Spreading at all times raised the reference's p50 at 1x by 22 ms and its p99 by 40 to 160 ms. Hence the detection. With it, the simulated
reference at 1x and 2x (three seeds) and `quarter/overload.toml` (five) are unchanged in first-token times and goodput. A higher or lower price on fast GPUs, a price that
rises with time, more noise, a wider sample, and fewer or more reservations gained nothing.

**Wrong guess: the simulator's gain would carry over.** On real processes, commit ecff9e1 cut the engine p90 from about 350 to 170 ms, and still had 32, 23
and 16 late on the three seeds above, on another VM. A router's first request was not known to be in a burst, and kept an RTX 4090's offer until it was too late. And a node
let other grants overtake a long prompt's hold up to its deadline of 1.4 s. In one run that repeated two bursts, of 61 and 50 long prompts, 13 and 2 were late as before, 9 and 1
with the earlier due time, and 1 and 0 when every request also counted as part of the burst. The final runs were worse than that last pair.

**Costs.**

- Commit 630bb03 made nodes reject timely grants after a stall, because a first grant's limit assumed that its reservation had asked for the deadline. Commit 29c19d4 fixed it.
- In a simulated 3x overload of only long prompts on 100 homes, the onset's busy p99 exceeded 150 ms on 6 of 11 seeds, against 1. The likely cause is that backlogs count as a burst.
- With every link gray, 20 simulated seeds had 56 busy replies against 32, and 50 others 108 against 115, of 52,500 requests in all.
- One final run started a 4,100-token prompt after 1.28 s, which matches an RTX 3090. A GPU too slow for the target is still asked for the deadline, and may pull while faster ones decline.

## Runs that gave no figure

- One VM did not open 60,000 links in 107 s. The start timeout now grows with the links. A VM's first run took up to 199 s, and later ones 50 to 80 s.
- With 4.8 cores stolen, a run of 13 bursts on variants of commit 630bb03 was invalid: 6 to 365 late in a burst, 814 failures and 114 violations of P4.
- So before the final runs, a VM had to touch 32 GB of memory and then show under 0.5 stolen cores for 10 s. The first had 2.7, and the second passed.

## Release 0.7.0

The first run with 150 routers was still not ready after four minutes. For the dashboard's history, each router polled every other
one, which is 22,350 links, and the routers alone used 22 cores. Now only five routers of a metro poll unasked.

The next run, with seed 7201, was valid: 97.55% of 1,304 requests within 800 ms, against the 99.85% that 0.6.0 published for that seed.
Every request before the burst was in time.

The plain simulator hides this: it had under one late request in a burst. An uncommitted patch that delays each home's packets by an
exponential 25 ms during the burst gave eight. Traces of those searches showed four causes, and none needs a burst mode:

- Losing holds filled the prefill queues, so idle GPUs declined or offered a late start.
- A round timed out before its replies arrived, and the next one tripled the holds.
- Short prompts all ranked one GPU class first.
- Pacing for streams that had not yet started added up to 70 ms to a prediction.

The table has the late requests in six bursts of 200 on 200 homes, with that delay, as a mean of two seeds. Differences under 5 are ties, or under 3 below 10.

| Change, alone | Late | Reservations | Kept |
|---|---|---|---|
| None | 19 | 4.6 | |
| The node queues a reservation that only holds make late | 11 | 4.5 | Yes |
| An unanswered round waits 2.5 times as long | 16.5 | 3.3 | Yes |
| A sample of 16 instead of 32 | 13.5 | 4.4 | As 8 to 32, by prompt length and load |
| A floor on the inflow price of 0.4 instead of 0.2 | 10 | 6.5 | As 0.3 |
| A pacing credit of 0.5 s instead of 0.1 s | 10.5 | 4.5 | As no predicted pacing of a short prefill for future streams |
| Three times the ranking noise | 15 | 4.4 | In later rounds |
| Short prompts sample GPUs uniformly | 28.5 | 4.7 | No: even more choose one class |
| An offer's cost counts others' holds at 40% | 22.5 | 4.5 | No |
| Pending reservations count toward the next round's | 28 | 4.0 | No |
| The first reply's delay counts in the cost | 19.5 | 4.6 | No |

With all that was kept, and a longer delay of 30 ms, four other seeds had 2.75 late and 2.9 reservations.
On real processes (100 homes, 12 routers, three bursts of 100, six cores, one run each), 1 of 527 requests missed 800 ms, against 3 before and 1 with 0.6.0.

**Costs and failures.**

- The higher floor took the mean first token of conversations from 1.22 to 1.40 s, and long follow-ups from 67 to 59% (100 homes, two seeds). It now applies only to the tokens
  that a mean GPU prefills in 800 ms: 1.19 s and 70%, and p99 falls from 5.86 to 5.56 s. With 400 ms, long prompts crowded the fastest class: 7.5 late.
- A light tenant's p99 per token beside a flood of 1,500-token prompts rose from 49 to 54 ms (30 homes), probably through the pacing change.
- An occupancy cost of 0 for every idle GPU gained nothing clear, and gave an idle fleet's requests to its slowest decoders.

## The journal's clients

Two later runs had only 75 and 64%, with about 1,000 `journal_unavailable`. To isolate that, two processes ran 150 real stores with their sessions,
witnesses and registry followers, against three replicas on four cores of a busy machine. Each figure is one run.

| Change | Effect | Kept |
|---|---|---|
| The heartbeat reads the registry's head. Before, each router polled 2.5 times a second, however many there were | Idle etcd 2.2-2.5 → 1.5-1.9 cores | Yes |
| Three idle connections to each member | A first burst of 400 creations: 142 and 261 → 65 and 29 handshakes; commit p90 480 and 860 → 300 and 240 ms | Yes |
| A second try after 300 ms, not 100 | None | No |
| Witness exchanges once a second, not five times | 0.5 cores less at the routers, and no faster burst | No |
| A cancelled request keeps its connection for 5 s, not 1 | An fsync stall of 2 s or more still causes 1,000 handshakes | No |
| Also no dial to a member that owes a response | 330 handshakes, but no faster recovery. A request lost in an election then hides the new leader for 5 s, the likely cause of a failed upgrade test | No |

So a stall of etcd still causes about seven handshakes for each router. Commit times were normal again within 5 s of its start.
