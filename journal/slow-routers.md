# Slow and distant routers

## Problem

Three metros ran behind an entry on shared VMs, at their peak (commit 0d35f1d9, 90,000 streams). 269 unkeyed and 662 keyed streams were unclean, and 412 of the keyed ones got 503 at the entry's timeout.
Nearly all of those belonged to a metro in which one machine had lost 50 to 75% of its CPU time, for tens of seconds.
There 80% of the calls were as quick as elsewhere, and the rest took three to six times as long. So they waited for one slow owner, and not for their journal or their voters.

## The weights

An entry weighed a router by the inverse of its mean answer time. A router that took 0.5 s instead of 0.1 s kept a quarter of the others' weight, which still saturated it ([K1960](bugs/K1960.md)).

Now each router also reports the mean lag of its event loop over 5 s. The router measures that 20 times a second, whereas an entry in a large fleet sends it about one call a second.
The weight halves at 8 ms above the metro's least lag, falls with the square, and ends at 2%. The least lag widens that scale, so that routers which all lag share their load evenly.

Both this factor and [that of the distance](sites.md#choosing-a-router) are raised to a power that grows from 1 at 2,500 prompt tokens to 4 at 4,000.
A long prefill has about 100 ms of slack and a short one 400 ms, so the long ones take the best routers, and the short ones fill the others.

| Clean share | Before | After |
|---|---|---|
| Real processes, 120 requests/s. One of three owners is stopped 80% of the time, for 40 ms on average. Only the lag's factor differs; three seeds, alternating | 96.89, 98.28, 98.32% | 99.12, 99.78, 99.90% |
| Simulated, seeds 1 and 2: seven metros of three routers. Three routers are paused 55% of the time, and all others 10%. With the next section's changes | 98.91, 98.90% | 99.49, 99.52% |
| The same, without the lag's factor | | 98.95, 98.84% |
| Simulated `site-loss.toml` at a quarter of its size, seeds 1 and 2, where only the power matters | 99.40, 99.12% | 99.48, 99.33% |
| Simulated with CPU time: three metros, one router at 30% of its speed, in a spike to 2.6 times the load. Keyed 503s in brackets | 83.4% (312) | 84.5% (231) |

In the last row, the two equal routers of a metro stayed within a fifth of each other in every second, so the load does not swing. The slow one got 6 calls a second instead of 13 before the spike.
The power costs the near site's loss more long prompts, and raised the median first token by 1 to 9 ms.

## Keyed calls

| Wait | Change | A test's slowest first token: before; after |
|---|---|---|
| The key's registrar, another router of the metro, held the commit for up to 250 ms ([K1961](bugs/K1961.md)) | After 50 ms the commit starts, without an early grant | 312 ms; under 200 ms |
| The third voter was asked after 200 ms | It is asked after the time that a tenth of the router's elections exceed | 325 ms; under 280 ms |

Together they lowered the 90th percentile of the seven metros' keyed acknowledgements from 254 and 260 ms to 235 and 241 ms, and gained no clean share that two seeds can show.
The second change added 1% to the votes of the seven metros. Asking all three at once would add up to 50%.

A marked retry is now granted only after its votes ([K1964](bugs/K1964.md)). It is late anyway, so that costs no clean stream.
An entry waited up to 5.8 s for a repeat's answer, which gave all 18 unanswered calls of the three metros' run. It now waits 3.5 s. An archived key's five reads of the object store must therefore average under 0.6 s, instead of 1.1 s.

A repeat of the three metros' run, with every other change of this release, had 106 unkeyed and 109 keyed unclean streams at the peak. At three times the peak, 5 keyed calls got 503, against 1,544.
Its machines were far quieter, so it shows that keyed calls are no longer the slow ones there, and says nothing about the weights.

## What failed

| Option | Result |
|---|---|
| A keyed call leaves a router whose link has been quiet for 0.14 s, and goes to another of its metro | Simulated at full size with three site losses, on two seeds: no keyed 503 remained of 13 and 7, but as many streams were late instead (98.51 and 98.88% clean, against 98.56 and 98.95%). One seed had a duplicate generation |
| The same for a call without a key | Rejected on paper. The entry cannot know whether the quiet router has granted it |
| A keyed search also ends sooner by the recent commit time | In a simulated spike, 68.45% clean and 170 keyed 503s, against 68.51% and 158 |
| Or by five times the loop's lag | 69.40% and 138, but the unkeyed 503s rose from 18 to 44. That is noise |

## What stands in the way

- **A stall that begins after the choice.** A request needs its owner and its entry at several moments until its first token, and a first token that waits in a stalled router cannot take another path in time.
  In a simulation with stalls of up to 1 s, about 30 of 72 unclean streams had an owner that was always slow, 22 a stalled entry, and most others a single stall of their owner.
- **A slow entry.** Nothing in the fleet chooses a client's entry router.
- **A journal whose leader is on the slow machine.** One metro's median acknowledgement then rose from 168 to 284 ms, for all of its routers.
- **The start of a spike** ([K1083](bugs/K1083.md)).
