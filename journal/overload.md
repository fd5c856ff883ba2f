# Limiting a router's own load

## Problem

The first limiter capped the *rate* of work by the lag of the event loop (30 ms) and of commits (250 ms). It kept 57 to 71% of the goodput at 4 times
the peak, but 8% of the accepted requests were late, and one router that peaked at 278 requests/s served 141 of 525.

Figures are single runs of real processes, with the router alone on one core of a busy VM. That core's speed varied by a factor of 1.7 from second
to second, so small differences mean nothing.

## Causes

- **A request needs about ten iterations of the loop,** and a timer's lag is half an iteration. At the target, iterations lasted 60 ms.
- **A keyed request commits before its grant.** At 250 ms of commit lag it missed its deadline after the search and the commit had been paid for.
- **A rate limit oscillates,** because the lag integrates its error, and a stream's cost arrives for seconds after its admission.
- **141 of 525:** that run's hypervisor withheld cores, and the router got 0.69 of one. Pausing a router for 30% of the time gave the same picture:
  0.67 of a core, 195 requests/s in time, and 86 to 353 admitted in successive seconds. The window served 203 there, none of them late. So the missing
  CPU time explains most of it.

## A window instead of a rate

The limit now applies to the work between admission and commit, so a slower core admits less at once.

| Change | Before | After |
|---|---|---|
| The window, with a target of 15 ms and the first two rows of the next table. At 4 and 10 times: accepted and in time | 94%, 68% | 100%, 99.8% |
| The same: light tenant | 97%, 51% | 100%, 100% |
| That, with a commit target of 150 ms: goodput of one owner behind two entries at 600/s, all on saturated cores | 30/s | 350/s |
| The limit grows by at most 0.8 a second, not 3.5. Goodput did not change | A cycle from 40 to 160 every 2 s | No short cycle |
| Many tenants together may start only what one may. At 4 times, 20 tenants: accepted and in time | 90%, 100% | 99%, 100% |

**What failed.** The limit was first cut to the *present* work, which is low just after a batch commits. Each brief lag then ratcheted it down, and 11% of
360 streams a second were refused at 0.8 of a core. It is now cut to the recent peak, and refuses nothing below 32. Starting at the target still refused up to 2% at 0.9
of a core, so it starts at 5/3 of the target. Scaling the peak by the largest tenant's share refused a third fewer after stalls, but as many more were late.

## The cost of a refusal

A refusal is one `read` and one `write`. In the first profile they and the event loop took about 35 of its 110 µs, mostly for delivery over loopback.

| Change | Result |
|---|---|
| Extract only the headers that the API uses, and count in plain integers | Python time in a tight loop, with an SDK's 17 headers: 23 to 17 µs |
| Charge a tenant for the bodies of its busy replies | 7,000/s on a full fleet: busy p99 from 520 to 79 ms |
| Remove accounts one by one, not in a sweep each second | The sweep and the new accounts were 7% of the CPU time with 15,000 tenants |
| Accept 64 connections in each iteration, not 256. **Reverted** | In the first 2 s at 10 times, the light tenant fell from 95-100% to 65%. Its new connections waited in the backlog |

80% at 4 times needs a refusal to cost a sixteenth of an acceptance, if nothing else changes. For one-token requests that is about what it costs, and
a router at its peak also gains from larger batches than the window allows. Repeating a tenant's last reply without a new decision might gain 3 points, and was not built.

A connection's tenant is unknown until its headers are parsed, and the listener's backlog is first in, first out. So 15,000 new connections with 32 KB each delay
another tenant's new connections while they arrive, by up to 1 s.

## A lock outside the window

Short keyed requests through an entry took up to 7 s, with no core saturated. They finish before the entry's read arrives, so each delivery rewrites its
outcome, and all rewrites of one pack's interval shared a lock. Taking it only for packed outcomes raised the share in time at 4 times from 77% to 93%.

## A flood of one router

A router has at most 450 requests between admission and commit, counting one more for each 32 KiB of a body. Above 60 requests a second,
it lowers that limit, down to 32, or to 8 on a saturated core, to keep its event loop's lag near 15 ms and that of commits near 400 ms. The largest tenants are refused first, from their headers.

Prompts, each counted as at least 50 KiB, may take 1,000 MiB, and flex prompts as much again. One tenant gets at most half of each maximum.
Adopted prompts are extra, and count only against their own tenant. A router that holds 1,000 MiB of flex prompts leaves queued ones for others to adopt.

`scripts/overload-benchmark` floods one router. Each cell gives the range at 4 times its peak, then at 10 times; bold figures miss a goal. Each row has three runs (two with `--role`) on one AMD EPYC core of a busy VM.
Streams use `--tokens 30 --keyed-share 0.5 --duration-s 10`. With `--role`, the other processes' five cores also limited the peak. Recovery took at most 0.3 s.

| Load and peak | Goodput, % of the peak | Accepted and within 800 ms, lowest % | Light tenant, lowest % | Busy p99, ms |
|---|---|---|---|---|
| One token, 770-880/s | 79-97; 40-51 | 99.1; 94.7 | 100; **85** | 34-84; **225-265** |
| Streams, 470-550/s | 86-102; 63-102 | 99.7; 98.4 | 100; 100 | 112-125; 90-**216** |
| Streams, `--role entry`, 410-440/s | 99-100; 111-118 | 99.8; 100 | 100; 99.5 | **175-180; 249-279** |
| Streams, `--role owner`, 410-540/s | 92-99; 90-98 | 99.6; 100 | 100; 100 | 140-148; 147-**152** |
| The journal, `--body-bytes 100000`, 170-190/s | 91-107; 90-103 | 97.7; 99.1 | 100; 100 | 10-13; 15-55 |

## States that sustained themselves

Release 0.9.0 had four overloads that fed themselves, and the simulator showed none, because work took no time there.

| State | Its feedback | Change |
|---|---|---|
| After an outage ([K1404](bugs/K1404.md)) | Each body was parsed for a 503, whose retry kept the router stalled | Refuse from the headers |
| Retries of many small tenants | Every rule on retries was per tenant, so they took the slots of first attempts | One run of refusals for each resource |
| Slow agents ([K1021](bugs/K1021.md)) | Late replies caused more reservations | A window of reservations |
| Saturated owners ([K1083](bugs/K1083.md)) | Keyed calls were admitted, and timed out at their entry | Lower floors on a saturated core |

### CPU time in the simulator

A simulated `Cpu` runs its process's callbacks in turn. It charges 20 µs for a callback, 60 µs for a message and 0.4 ms for a body. It is off by default, so no earlier test changed.
At a speed of 0.7, a router's share of a spike had the same goodput as on real processes (130 and 129/s) and the same 8 reservations for a request.
It does not model batches or CPU caches, and no wait in a socket, so its refusals at the onset of a tenfold spike are later than real ones.

With it, the code before these changes completes nothing after a pause of 5 s, as the real router did. `tests/simulator/test_saturation.py` has a test for each state.

### Refusals from the headers

| Option | Result |
|---|---|
| Refuse every predicted refusal from its headers | Not built. An idle router would answer an invalid body with 503 |
| **Parse 20 such bodies a second, and refuse the rest** | Chosen. The bug's load had 249 requests/s on time from 3 s after the pause, against 0 to 3 completions |
| Predict a tenant's share on any router | Built first. A tenant that flooded one model was refused for an idle one ([K1902](bugs/K1902.md)). It now needs a lagging router |
| Count refused bodies only in the total rate | Built first. A flood of invalid bodies then limited the only tenant with a rate, the light one ([K1901](bugs/K1901.md)) |
| Count a stall and an outage toward the retry delay | The calls of a 5 s pause returned twice within 3 s. Simulated goodput 3 to 7 s after it rose from 18 to 47/s, of about 65 |

A retry is refused if six tenants' first attempts have been refused for a second, and its tenant uses over a quarter of what they use. Without that count, one flood refused a medium tenant's retries ([K1904](bugs/K1904.md)).
At four times the capacity, simulated, retries lowered the goodput from 48 to 33/s before, and now by under 2%.

A refusal from the headers costs about 0.1 ms: `scripts/isolation-benchmark cheap-10000` fills a core with 9,700 a second. With a body of 40 KB it costs 0.12 to 0.2 ms.
Its profile is flat, and the read and the write are about a third of it, so that is near the limit of this design. At ten times the peak, such refusals take about a fifth of a core.
Reading 50 refused bodies a second for their keys covered only 7% of the keyed refusals there. Beyond 250 such refusals a second, a router now reads 10 instead of 50.

### Slow agents

The table has simulated goodput of a possible 130/s, with 80 homes, one router and three times the peak. It follows the routers' partitions, which had already cut a full metro's reservations from 8 to 2.5.

| Agents' speed, and rule | Goodput | Busy p99 |
|---|---|---|
| 0.014, none | 131 | 15 ms |
| 0.008, none: a request then has 10 reservations | 97 | 744 ms |
| 0.008, a window of 0.5 unanswered reservations for each GPU, with at least 1 in a round; at least 2 | 125; 121 | 18; 403 ms |
| 0.008, a window of 0.25, with at least 1; **at least 2** | 125; **127** | 18; **15 ms** |

That fixed window doubled the refusals while every link turned gray, to 2.6%. A router cannot tell a slow agent from a slow link, but agents are slow under load. So the window is 0.18 divided by the square of the occupancy.

### Busy replies

Of 149 replies over 150 ms in a real spike, 138 were keyed. Their lookups were confirmed reads, which wait behind the router's commits. In an overload, a first attempt now asks one replica, and waits for the confirmed read only if that has a claim.
A repeat thus attaches more often than before. The overload was at first detected from the rate of lookups alone, so each router's first six refusals were still slow: about 24 of the remaining 87. A lagging loop now counts too.

### Results

Real processes, 400 homes and five routers on 32 cores of a VM. Each row is one valid run without a violation, except the first. Goodput counts the requests that started in time, after the spike's first 9 s.

| Load and code | Goodput, of about 720/s | Busy p99: whole run; after 9 s | Late starts |
|---|---|---|---|
| Three times the peak (`many-tenants`), before | 610, with a collapse every 10 s | 893; 907 ms | 83 |
| With the partitions, cheaper homes and the headers' refusals | 672; 669 | 243, 207; 227, 285 ms | 0 |
| Also the window and the replica's lookup | 670; 668 | 196, 186; 144, 158 ms | 0 |
| Ten times the peak with SDK retries, as the second row | 642 | 406; 221 ms | 0 |

The first row's homes lacked CPU time, and most of its gain comes from the partitions and the cheaper homes. The last change to the lookups, and the fixes of K1901 to K1904, have not run at this size.

The load of [K1404](bugs/K1404.md) ran on five cores. Its final code had 180 requests/s on time without a pause, and 156 and 110 from 8 s after a pause of the journal and of the router.
Two earlier runs with the journal's pause were at their full goodput after 1 and 3 s.

### What stands in the way

- **A paused router needs 2 to 6 s to recover, against a goal of 3.** It refuses about 16,000 waiting calls and retries in 3 s. Three runs of that load took 6 s. Three later ones, on four cores, had 130 requests/s on time after 2, 4 and 2 s.
  The guess was that iterations of over 0.3 s end the run of refusals, so that the retry delays start again. Continuing the run across them took 8, 6 and 3 s in alternating runs, and was not kept.
- **Two extreme floods delay a light tenant more than before** ([K1905](bugs/K1905.md)).
- **Busy replies miss 150 ms.** 1.4% of them were slower in the third row. Besides those lookups, they are failed searches, mostly of small tenants, which get three rounds ([K59](bugs/K59.md)). A router at 0.95 of its core needs 200 to 400 ms for those.
- **The limit follows the lag, and the lag follows the admissions.** In the first second at ten times the peak, a fifth of the replies took over 150 ms, and 360 keyed calls got 503. Streams that are costly for a router make it overshoot for about 2 s.
- **Goodput** is 93% of the GPUs' limit, as in a simulation without CPU time. The rest is the headroom for small tenants.
