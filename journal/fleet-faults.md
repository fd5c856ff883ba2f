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

## The second question

The first run of the whole fleet showed [K1082](bugs/K1082.md), which needs about 200 routers: three metros do not show it.
Does its fix remove the stall, and what do the faults cost without it? The same scenario on the same number of machines answers that.
