# A metro in three sites

## Problem

With all of a metro's servers in one building, its loss for 12 s cost 3.3 to 3.7 s of traffic and about 235 SDK errors, and the cost grew with the outage.
Only the metro's own routers can adopt its streams. With one replica and a third of the routers in each of three sites, the loss is a leader's plus a router's, and both are cheap.

`scenarios/peak/site-loss.toml` has the sites 30 ms apart, the homes at site 0, and an entry in front. Without the entry, the clients' own connections would end in the lost site.

## What distance costs without a fault

| Real processes, an eighth of the size | Unkeyed clean | Keyed clean | Median first token, unkeyed and keyed |
|---|---|---|---|
| At first | 99.2 to 99.6% | 85 to 87% | 405 and 610 ms |
| With overlapping batches, and the key's claim in one write | 99.7% | 99.4% | 370 and 450 ms |

One site has 99.9% and 330 ms. The simulator showed 99% for the first row too, because its commits took only the round trips that Raft needs. Real ones took four.

## Choosing a router

Simulated at a quarter of the size, with the near site silent for 12 s, on two seeds:

| The entry | Mean first token | Clean, whole run | Lost |
|---|---|---|---|
| Weighs routers by their time to acknowledge, as before | 415, 414 ms | 99.38, 99.40% | 0.30, 0.31 s |
| Also avoids one that is quiet for 0.1 s after a call | 419, 412 ms | 99.36, 99.53% | 0.28, 0.15 s |
| Also prefers a short path, without that | 404, 404 ms | 99.31, 99.22% | 0.42, 0.48 s |
| **Both** | 403, 400 ms | 99.36, 99.37% | 0.35, 0.33 s |

The preference gains 12 ms, and no clean share that these runs can show. It moves more streams into the site whose loss then costs most.
A much stronger one, the sixth power of the acknowledgement time plus the hop, gained 24 ms and raised the loss from 0.45 to 0.71 s. It would also feed each router's load back into its weight.
So the preference is mild, and uses only distances: the hop, plus two round trips to the router's median home.

## A repeated key

Two keyed requests gave SDK errors in the first real run. Their owner had committed them and fallen silent. Each retry waited for that owner, and the third ended 3.05 s after
the fault, just before the adoption. A repeat now takes its request over if the owner is unreachable.

## What remains

While the near site is down, every request takes the distant path, which is about 40 ms slower, and about 0.2 points more of them are late. So 5 minutes without it cost 1.3 s,
of which 0.5 s at the start, with no cut and no SDK error. Only nearer sites would remove that. The site's return, with a snapshot for its replica, cost 0.1 s.
On two cores the same return saturated the machine, and lost over 5 s.

## What a site's loss still costs

Each unclean stream of `site-loss.toml` was traced through its entry, its owners and its engine. A site's loss costs the requests that are between their arrival and their first token at its routers.

| Streams | Why they are late | Change |
|---|---|---|
| Acknowledged, without a token; the site is killed | The election takes about 0.3 s, and the adoption a further 0.15 to 0.3 s | The adopter sends the home no probe if the entry has lost the owner too. 43, 51 and 57 unclean streams became 37, 44 and 58 (simulated at full size, three seeds) |
| The same; the site is silent | The entry waits 1.4 s. Even 0.2 s would be too long for most, because the adoption follows | None |
| Accepted, but not confirmed | Another router waited for the session's end | [K1962](bugs/K1962.md) |
| Unanswered, without a key | They may be running, so they get 503 | None is possible without a second run |
| Sent to a site that is already silent | The entry notices a round trip and 0.1 s after its next call | **Rejected** (commit dc24810c): notice that a link's chunks have stopped. It saved 0.01 s for each site, on two seeds at full size |
| Prompts of 4,000 tokens at a distant router, without a fault | The path is 90 ms longer | [They prefer the near routers](slow-routers.md#the-weights) |

The near site has about 60% of the traffic, and a request is exposed for about 0.35 s, so its loss costs about 0.2 s. A distant one costs about 0.1 s.
The three losses then take 0.35 points of the scenario's 105 s. Prompts that no GPU can start in time take a further 0.13, which leaves nothing of the 0.5 points that the goal allows.

**The duplicate generation** of the earlier runs is [P2's exception](peak-faults.md#on-20-cores) for a router that dies between an early grant and its write. Its home cannot tell that no record exists, so that remains.

## Is it worse than in release 0.9.0?

Three real runs at full size were [no better than 0.9.0's, and one was far worse](fleet-after-fixes.md#one-metro-after-the-speed-work). Their records are not available, so their misses cannot be traced. These runs repeat their seeds, 9711 to 9713:

| | Release 0.9.0 | a0797e44 |
|---|---|---|
| Simulated at full size: clean | 99.42, 99.52, 99.43% | 99.51, 99.47, 99.53% |
| Late streams at the killed site | 52, 41, 57 | 64, 52, 59 |
| Its streams with a 503 | 21, 14, 9 | 12, 6, 10 |
| Unclean streams at the two silent sites | 98, 94, 107 | 71, 105, 73 |
| Real, an eighth of the size on 7 cores of a busy VM: clean | 99.24, 69.30\*, 84.01\*% | 99.06, 99.24, 71.89\*% |

An asterisk marks a run that saturated its cores, and is invalid. That struck both releases, and it alone decided which runs were bad. In the runs at full size too, each release's clean share falls with the VM's wait for its host's cores.

**No regression shows in the handling of the faults.** The kinds of misses are the same, and their totals differ by less than those of two seeds. At the killed site, about eight more streams are late, and five fewer get 503.
Two real runs at full size lost 0.04 and 0.11 s more at that site. A likely cause, which was not isolated, is that long prompts now prefer its routers. A router's CPU time for a request was also about 9% higher in those runs, which leaves less room on a starved machine.
