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
