# The fleet through faults and maintenance

## Question

One machine holds one metro at the peak, and has no power to cut. So only many machines can answer these:

1. Is the fleet 99.5% clean at 9,000 requests/s with every metro counted, through reclaims, a site's power loss and a rolling restart of every metro's routers?
2. Do the parts that metros share (the object store, the registry and the votes on keys) hold 27,000 requests/s?
3. Do the fixes that followed [the last run](time-breakdown.md) hold at full size?

Three metros on 26 machines come first. That is the smallest fleet in which a key has three voters with homes, and it shows what the faults cost before the whole fleet is paid for.

## Three metros

One run at commit 8e68ac94, with 1,150 homes, 18 routers and 12 entry routers on 26 shared VMs. The loads are 9.6% of the fleet's.
The hypervisor withheld 12 to 22% of the CPU time, so the run is invalid by the harness's rule.

| Seconds | Load and fault | Clean | Refused with 429 |
|---|---|---|---|
| 10 to 20 | The peak, with a reclaim in one metro | 99.16% | 0 |
| 20 to 45 | A site loses its power for 12 s | 98.70% | 0 |
| 45 to 60 | The reclaim alone | 99.24% | 0 |
| 60 to 115 | Every metro's routers restart in turn | 99.25% | 1 |
| 115 to 135 | Three times the rate, two thirds of it tiny requests | 97.31% | 798 |
| 142 to 155 | 1.67 times the peak | 97.52% | 37 |
| 155 to 175 | Three times the peak | 56.84% | 16,231 |

The faults are cheap: the rolling restart cost nothing measurable, and the site about 0.13 s of the three metros' traffic. There were 45 late starts (P4), and those examined came in the overloads.

The steady 0.8% is what matters. Of 782 late streams in seconds 10 to 115, 476 had prompts of over 3,500 tokens. The largest group of those took 589 ms of prefill and missed by 33 ms at the median.
The other 306 mostly waited for their placement, 570 to 690 ms where the median stream needs 130.

**A wrong guess:** that placement ignores a part of the entry's hop. The same traffic in the simulator, on one metro behind an entry 45 ms away and with free CPU time, is 99.89% clean (one seed, no faults).
Its placement takes 80 ms at the median. So the difference is the time that each hop waits for a core, which leaves a long prompt no slack. No parameter was changed.

## The whole fleet

Both runs had 253 shared VMs with 1,952 cores, the quieter ones as servers. The metros lay in three regions 40 ms apart, and the entries 35 to 55 ms from them. A site is one machine, without distance to its metro's others.
Clients used no load balancer, the object store was one fake S3 process, and no tenant had a limit. Each run took about 450 core-hours.

The first run showed [K1082](bugs/K1082.md), which needs about 200 routers. So the second question was whether its fix removes the stall, and what the faults cost without it.
The second run got noisier machines, so **the two do not compare the code.** Its power losses also came late by mistake, at seconds 56 to 62, and overlapped the rolling restart.

| | First, b16b1a31 | Second, 3971a6dc |
|---|---|---|
| CPU time withheld: servers; entries; homes | 9; 12; 10% | 12; 20; 19% |
| Metros that are invalid for a stall, of 33 | 27 | 33 |
| **Clean at 9,000/s, seconds 10 to 115** | **97.95%** | **95.81%** |
| Before the first power loss | 99.29% | 96.23% |
| From then until the restarts; during the restarts | 95.31; 98.26% | 95.50% together |
| Through the entry machines that lost under 20% of their CPU time | 98.09% (33 of 40) | 97.97% (25 of 40) |
| Refused with 429; failed | 1,105; 1,245 | 18,367; 321 |
| 27,000/s, two thirds tiny: clean; completed in time | 63.6%; 17,217/s | 74.7%; 20,266/s |
| 15,000/s: the same | 93.9%; 14,201/s | 86.7%; 13,266/s |
| 27,000/s: the same | 48.3%; 13,790/s | 48.9%; 14,141/s |
| Late starts; late refusals; calls unanswered for 3.8 s (P4) | 38; 75; 465 | 478; 304; 92 |
| Duplicate generations | 2,329 | 343 |
| Fetched again, without a difference | 39,685; the final sample did not finish | 45,107 |

**The goal of 99.5% without a violation is missed.** The answers to the three questions:

1. With only reclaims, on the quieter machines, the fleet had 99.29%. The first run then stalled everywhere for 4 s, six seconds after the first power loss, and its routers went from 103 to 130 cores.
   The second had no such step: 105 cores before the power losses, and 104 after them. Its misses were steady from the start, and followed the slow machines. Two entry machines that lost half of their CPU time or more served 66% and 78%, mostly because they refused.
2. The object store's load did not follow the request rate: it got 650 to 860 calls a second in the first run, two thirds of them polls of the registry. Keys were decided at every load.
   But **the shared parts never got 27,000 requests/s,** because the metros' routers saturated at about 20,000 and refused the rest. [target.md](target.md) measures them one by one.
3. The voters' sets settled within a minute, and no router logged a garbage collection. In the overload the throughput stayed at about 14,000/s, where it had fallen by a tenth.

The second run's 343 duplicates were all examined. Each was a keyed request, and no client saw both generations. Nearly all were a retry's prefill in another metro, which lost the vote.
All but two overlapped for at most 1.4 s, and those two ran in a metro whose site had just lost its power. P2 allows that, and the checker does not know it. The first run's were only sampled.

**Wrong guesses about the stall:** a garbage collection (none was logged), a task on the minute's boundary (both stalls touched one, by chance), and a count of requests (small metros stalled at the same time).
The clue was that only the metros' routers used more CPU time, by the same amount each, and kept a part of it. The unexplained fall at second 33 of [the earlier run](time-breakdown.md) has the same signature.

## Where the time goes

This is the second run, with the definitions of [time-breakdown.md](time-breakdown.md#method). Times are in ms, as the median and the 99th percentile. The limits omit the entry's hop of 45 ms.

| | 9,000/s with faults | 15,000/s | 27,000/s |
|---|---|---|---|
| **First token** | **443; 1,005** | **504; 2,203** | **613; 3,482** |
| Its limit | 170; 609 | 197; 614 | 198; 626 |
| Until the engine has the prompt | 142; 569 | 161; 1,086 | 240; 1,078 |
| Its own prefill | 144; 561 | 178; 574 | 178; 641 |
| Waiting for the GPU | 9; 63 | 12; 68 | 13; 140 |
| Waiting for the commit, the votes or a retry | 0; 283 | 0; 867 | 0; 2,314 |
| Back to the client | 44; 155 | 44; 234 | 44; 656 |
| Decoding; its limit (medians) | 1,697; 1,093 | 2,132; 1,328 | 2,350; 1,430 |
| Keyed share of the slowest 1% | 75% | 95% | 99% |
| Metros' servers: user; kernel; network; disk; withheld; idle | 23; 15; 4; 3; 12; 43% | 28; 16; 4; 3; 12; 37% | 35; 18; 4; 3; 12; 29% |
| CPU for a request: metro's router; entry; journals | 11.3; 5.5; 6.4 | 9.6; 5.0; 6.5 | 6.0; 2.9; 3.6 |

## What stands in the way

| Gap | What blocks it | The measurement |
|---|---|---|
| A valid run | Shared machines. A screening before the run predicts their stalls only weakly | The simulator has 99.89% without faults |
| An entry on a slow machine | Nothing moved its clients. A load balancer's checks would see only a router that is unready | The two machines above |
| A router's CPU time | [No large part](router-cpu.md#what-stands-in-the-way). In a large fleet its messages also spread over 100 links, which probably batch less | 0.8 cores served 143 requests/s with three metros, and 104 with thirty |
| Keyed calls in an overload | [K1083](bugs/K1083.md) | 99% of the slowest streams |
