# The fleet after the fixes to release 0.9.0

## Questions

One machine holds one metro, and at twice the peak its homes' cores are 90% busy. So only more machines can answer these:

1. Do write epochs, the job runner and voters from the signed table, none of which has left one machine, hold across metros at the peak? Three metros on 26 machines answer that, and rehearse the rest.
2. What does one full metro serve at three and ten times its peak, when its homes have cores to spare? That takes about 12 machines.
3. Is the fleet 99.5% clean at 9,000 requests/s through faults, and what does it serve at 15,000 and 27,000? That takes the 253 machines of [the last run](fleet-faults.md), once.

## Where the time went before the speed work

These are single runs at commit 0d35f1d9, with the definitions of [time-breakdown.md](time-breakdown.md#method). Times are in ms, as the median and the 99th percentile.
The first two ran on one idle machine with 32 cores, and are valid. The third had 1,150 homes, 18 routers and 12 entry routers on 26 shared VMs, and is invalid for stalls of the hypervisor.

| | `realistic.toml` at 1.9x | `many-tenants`, 3x | Three metros at the peak, with faults |
|---|---|---|---|
| **Clean** | **96.80%** | **581/s** in the spike, of 720 | **98.97%** |
| Refused | 1.76% | 22% of the run | 0.01% |
| **First token** | **414; 830** | **437; 1,661** | **400; 799** |
| Its limit, without an entry's hop | 266; 625 | 198; 625 | 172; 605 |
| At 90%; the last | 631; 4,490 | 700; 5,658 | 620; 4,202 |
| Until the engine has the prompt | 115; 501 | 138; 968 | 109; 495 |
| Its own prefill | 224; 603 | 179; 612 | 146; 549 |
| Waiting for the GPU | 14; 75 | 12; 81 | 9; 59 |
| Waiting for the commit or the votes | 0; 158 | 0; 164 | 0; 166 |
| Back to the client | 20; 50 | 20; 199 | 45; 94 |
| The first 90%: computing; placement; other waits; the way back | 53; 37; 5; 5% | 50; 40; 5; 5% | 46; 36; 6; 12% |
| Servers: computing; kernel and network; disk; withheld; idle | 53; 18; 1; 3; 25% | 47; 16; 1; 3; 34% | 19; 15; 3; 13; 49% |
| CPU for a request: router; etcd | 7.5; 5.0 | 6.3; 4.0 | 10.5 and 4.5 at the entry; 7.7 |
| The busiest router, in cores | 0.92 | 0.78 over the run | |
| Late streams that mostly waited for: placement; the GPU; a commit; a second attempt | 858; 199; 115; 18 | 1,424; 61; 33; 11 | 490; 66; 143; 171 |
| Violations of P4 | 0 | 83 late starts | None at the peak, 28 above it |

On one machine, "servers" includes the homes and the load. The last ones were last because a search took several rounds while the routers' cores were nearly full, which leaves a long prompt no slack.
With three metros, nearly all second attempts came while flex work ran: a GPU offered a slot, and then rejected the grant.

That answers the first question: the new mechanisms hold. No request was lost or wrong, and the result is within 0.3 points of [the earlier rehearsal](fleet-faults.md#three-metros) at the peak.

## One metro, after the speed work

The second question needed no cluster after all. Once searches and agents were cheaper, the spike was valid on 32 cores.
These runs alternated on an otherwise idle VM, with seeds 9601 to 9603 and 10 homes in a process. An asterisk marks a run that the hypervisor's stalls made invalid.

| | Release 0.9.0 | 1a599bc6 | Goal |
|---|---|---|---|
| `many-tenants`: sustained goodput, a second | 261\*, 510\*, 452 | 456\*, 685, 671 | 650 |
| Its busy replies' p99, sustained, in ms | 1,000\*, 779\*, 780 | 1,091\*, 99, 102 | 150 |
| Its violations of P4 | 12\*, 118\*, 317 | 1\*, 0, 0 | 0 |
| `core-benchmark` at 600/s: served a second | 410, 495, 455 | 486, 570, 569 | 600 |
| `realistic.toml` at 1.9x (13561295): clean | 89.47, 98.76, 95.30% | 98.91, 99.70, 97.82% | 99.5% |
| Its first token's p99, in ms; late starts | 1,655, 779, 934; 343 | 746, 724, 760; 0 | |
| Its CPU for a request, in ms: router; etcd | 6.3 to 6.7; 4.0 to 4.3 | 5.5 to 5.7; 3.5 to 3.8 | |
| `site-loss`: clean | Not run | 16.8\*, 91.3, 83.5% | 99.5% |

That VM's cores are much faster than those of [the other runs of the router](router-cpu.md), which served 309 to 382 a second. `site-loss` lost its majority, because a replica returned too slowly on pinned cores ([K1970](bugs/K1970.md)).
Its invalid run also had four duplicate generations, which were not examined.

Once a replica [returned sooner](replica-restarts.md), three alternating runs of `site-loss.toml`, with seeds 9711 to 9713 and 25 homes in a process, were valid and had no violation. **Both goals are still missed,** and the new code is no better than 0.9.0:

| | Release 0.9.0 | ac63421b | Goal |
|---|---|---|---|
| Clean | 97.80, 99.25, 99.15% | 95.91, 98.88, 99.21% | 99.5% |
| Traffic lost with the killed site, in s | 1.78, 0.30, 0.31 | 0.40, 0.41, 0.35 | 0.2 |
| With the worse of the two silent sites | 0.16, 0.17, 0.17 | 3.35, 0.51, 0.17 | 0.2 |
| The VM's wait for its host's cores, in s | 52, 6, 23 | 319, 77, 6 | |
| A router's CPU for a request, in ms | 10.6 to 11.1 | 11.2 to 12.5 | |

The worse runs are those in which the VM waited longest. [Later runs](sites.md#is-it-worse-than-in-release-090) found no regression.

Three alternating runs of `assistants.toml` at 1.2x, with seeds 9701 to 9703, were valid and had no violation. Release 0.9.0 had 99.68, 99.68 and 99.74% clean, and af15c574 had 99.77, 99.65 and 99.66%.
The served first token's p99 rose from 685-691 ms to 702-708 ms, and a request cost a router 7.3 to 7.6 ms in both.

One run of `soak-short.toml --scale 1 --documents 300000`, at 65e7503e on 32 cores, had 95.38% of 141,159 streams clean until second 516. Intervals without a server's fault had 99 to 99.5%.
A restarted replica took 43 to 79 s to vote again ([K1970](bugs/K1970.md)), so the scenario's partition fell into the replicas' rolling restart. That and the last kill of all replicas failed about 4,650 calls, and the first stream came 18.4 s after that kill.
The run was cut off before its checker had finished, so it has no verdict on the promises.

## Three metros, old and new

One run each, one after the other on the same 26 VMs. Both are invalid: each had a stall, and was stopped before its final fetches. The records of one server of the old release's run were not collected.

| | Release 0.9.0 | a7172892 |
|---|---|---|
| CPU time withheld from the servers | 4% | 2% |
| Clean at the peak, with faults | 99.61% | 99.76% |
| First token there, in ms | 384; 743 | 328; 717 |
| Clean at 1.67 times; at three times the peak | 99.07; 59.7% | 99.67; 69.6% |
| Violations of P4 | 103 | 0 |
| CPU for a request at the peak, in ms: a metro's router; an entry | 9.6; 4.4 | 9.8; 5.1 |

So the machines explain more than the code: the first rehearsal had 98.97% with 13% withheld. The routers are no cheaper at the peak, and an entry costs more.

## The whole fleet

It ran at commit 36df3b23 on 244 of 253 screened VMs with 8 cores, with the distances of [the last run](fleet-faults.md#the-whole-fleet). All tries together took about 630 core-hours.

1. **A start time had passed** before the machines had their files, which took 110 s.
2. **The second try was abandoned.** The start saturated the fake object store ([K2001](bugs/K2001.md)), so keys arrived before the voters had settled ([K2002](bugs/K2002.md)). About a fifth of all calls failed.
3. **The third** gave the store five processes, and the fleet two minutes to start.

That run is invalid too: at the peak, 24 of 33 metros had a machine that stalled or fell behind. The hypervisor withheld 6% of the CPU time, against 9 to 20% in the earlier runs, **so they do not compare the code.**

| | 9,000/s with faults | 27,000/s, mostly tiny | 15,000/s | 27,000/s |
|---|---|---|---|---|
| **Clean** | **99.17%** | **88.4%** | **98.7%** | **65.8%** |
| Completed within the deadline, a second | 9,783 | 23,930 | 14,888 | 18,585 |
| Refused with 429; failed | 0.05; 0.007% | 9.0; 0.12% | 0.3; 0% | 28.9; 0.12% |
| **First token** | **368; 771** | **363; 2,024** | **429; 799** | **522; 1,791** |
| Its limit, without the entry's hop | 176; 604 | 42; 485 | 260; 609 | 255; 624 |
| At 90%; the last | 606; 5,720 | 639; 5,715 | 635; 5,665 | 748; 6,596 |
| Until the engine has the prompt | 109; 414 | 156; 618 | 120; 450 | 184; 706 |
| Its own prefill | 152; 542 | 6; 484 | 218; 560 | 214; 616 |
| Waiting for the GPU | 8; 59 | 2; 47 | 12; 65 | 14; 113 |
| Waiting for the commit, the votes or a retry | 0; 144 | 83; 1,151 | 0; 156 | 0; 621 |
| Back to the client | 39; 99 | 18; 230 | 42; 110 | 45; 217 |
| The first 90%: computing; placement; other waits; the way back | 49; 34; 6; 11% | 18; 48; 27; 7% | 50; 34; 6; 10% | 42; 41; 8; 9% |
| Keyed share of the slowest 1% | 61% | 99% | 56% | 94% |
| Metros at the median; 90%; the last: clean | 99.45; 98.8; 93.2% | 94; 81; 58% | 99.1; 97.6; 97.3% | 69; 57; 49% |
| Metros' servers: user; kernel; network; disk; withheld; idle | 21; 15; 4; 3; 6; 52% | 31; 17; 4; 3; 6; 40% | 23; 16; 4; 3; 7; 47% | 30; 17; 4; 3; 7; 39% |
| CPU for a request: metro's router; entry; journals | 11.5; 6.0; 6.6 | 6.2; 3.2; 3.4 | 9.4; 5.8; 6.1 | 5.8; 3.4; 3.4 |

The checker found no lost request and no wrong text; 62,000 requests of these four windows were fetched again. It found 3 late starts and 20 duplicate generations until second 115, and 161 and 122 after it.
The 31 duplicates that were examined, which include those 20, were all keyed requests that their clients had submitted again.

## What stands in the way

| Gap | What blocks it | The measurement |
|---|---|---|
| 99.5% at the peak | The search takes a third of a first token's time, which leaves a long prompt no slack | 4,835 of 6,652 late streams mostly waited for their placement, and 767 for a commit or a vote |
| A valid run | Shared machines, even after a screening | 24 of 33 metros |
| 27,000/s | The GPUs serve about 21,600/s of ordinary requests. With tiny ones, keyed calls wait for busy routers | 99% of the slowest 1% are keyed |
| The report | `fleet report` measures each of the 36 events over all 2.5 million requests | It had not finished after 20 minutes. The table comes from the same functions without the events, in two |
