# Forwarding between metros

## Problem

Customers call one URL, and a request could use only the metro that it entered and that metro's neighbours.

## Decisions

The first two were later replaced by [votes](idempotency-votes.md), and the last by [one streamed call](#one-streamed-call).

**The table is a set of routings that merges by union.** A single versioned value fails when two operators write the same version:
two metros each own a key, and neither lists the other as an earlier owner. With a union, the common earlier owner passes each
routing to the other side before it answers "absent". The registry's replication is not used for it, because there the last writer wins.

**A metro settles at once if it holds no key.** Otherwise a new fleet would ask 29 metros for each keyed request for hours, and one
metro's outage would stop all keyed traffic.

**A busy metro is skipped only as a second choice.** Skipping the first choice too would send conversations away from their caches.
That alternative was not measured.

**The first read confirms the ID.** It needs no message of its own, and overlaps the prefill.

## What failed

Of the first 80 random-fault seeds with forwarding, 4 failed. After two fixes, 3 of 77 did.

| First version | Failure | Now |
|---|---|---|
| The call carried the request's age and the round trip | A call that a partition delayed started 2.6 s after its arrival, with a deadline of 0.86 s | Replies carry the owner's monotonic clock, and the arrival time is sent on that clock |
| The last refusal went to the client | A 429, although a silent router had started the request | 503 after any silence |
| An owner waited 5 s for the confirmation | One seed of 10,000: a partition of 8 s failed a request whose client had its ID | It waits 30 s, as for any reader. The first version of that kept the previous phase's timeout, and failed 24 seeds |
| Only silence ended a call | A dial, a version exchange and a repeat's lookup together took over 3.8 s | The whole hop is due after 1 s. With 1.4 s, one seed of 603 relayed a busy reply after 1.1 s |

Removing the condition on the table's revision makes `test_forwarding.py` find a key that ran twice, so that test does reach the race.

## The hop's cost

The first real runs of `one-url.toml` gave 99.40% against 99.79% with own URLs; the hypervisor withheld 146 and 9 core-seconds.
Simulated, the gap was 99.64% against 99.78%, and most added misses were prompts of about 4,090 tokens, which have the least slack.

| Change | Before | After |
|---|---|---|
| Compress calls from 12 KB. Those prompts just exceed TCP's initial window, which the simulator does not model. Median time to the acknowledgement; real, 50 ms hop, 75 prompts each, busy cores | 135 ms | 87 ms |
| Count a call as activity when it is sent. Only calls that a tick saw pending had counted. Redials of two idle routers in 30 s, simulated | 3 | 0 |
| Do not poll other entries. Links of an entry router in `fleet.toml`; each cost an idle real router 0.4 ms/s | 190 to 214 | 150 |
| **Rejected** (commit e1767e9): one write for the relays of a loop iteration. Entry CPU per request; real, alternating, 60 requests/s on one link | 3.22, 3.23, 3.21 ms | 2.72, 3.33, 3.62 ms |

| Clean share after these and the placement's changes; one run each | One URL | Own URLs |
|---|---|---|
| Real, behind HAProxy, 1x; the first on a contended host | 99.58% | 99.75% |
| Simulated, 1x | 99.74% | 99.78% |
| Simulated, 1.7x | 99.21% | 99.47% |
| Simulated conversations | 66.3% | 67.9% |

Router CPU per request was 10.8 and 9.1 ms. A real run at 1.7x gave only 91.4%: HAProxy waited for a core for 62% of the time, and a router for 42%.
The testbed now gives HAProxy two threads with real-time priority.

In a profile of an entry, 63% of the samples were in the event loop itself and 10% in writes to clients. Decoding and rendering chunks had 2%,
so relaying them undecoded was not built.

## Overload

An entry first remembered busy replies for 1 s, by tenant and metro. Among 30 metros it nearly always found one for a second hop, and
requests without a key displaced those with one. Now each reply says whether its router is refusing work, and only the next-ranked metro is considered.

Simulated, seed 1: `fleet.toml` with a fifteenth of each metro's homes, at 3x.

| | Goodput/s | Clean: all, keyed | Busy p50, p99 |
|---|---|---|---|
| Remembered busy replies | 1,237 | 69.4%, 62.9% | 65, 281 ms |
| Reported by the owner | 1,279 | 72.3%, 71.9% | 52, 227 ms |
| And the owner's search ends sooner in an overload | 1,244 | 70.3%, 69.8% | 49, 112 ms |

The last version had 99.60% at 1x, 99.10% at 1.67x with no refusal in any small or reclaimed metro, and a goodput of 1,210/s at 2.2x.
Just at saturation, the few refusals follow full searches and second hops: their p99 was 577 ms at 2.2x.

Rehearsals on separate machines found what the simulator lacks. The gain of these changes was not measured separately.

| Finding | Change |
|---|---|
| A router with 28% stolen CPU kept its full share, and 2% of all requests got 503 | Routers are weighted by their reported answer time, and a busy router's refusal is repeated at one that is not busy. With the better of two choices, all entries would send twice its share to the same router |
| When small metros filled up, 9,569 busy replies took 12,194 refusals by owners | Only a refusal for the router's own load is repeated within its metro |
| 96% of the busy replies above 150 ms had a key, and waited for its lookup | While a router refuses more than five keyed requests a second, a first attempt waits until 130 ms after its arrival. A marked retry waits as before |

An entry refuses without a hop only while one metro refuses over ten more of a tenant's similar requests a second than it accepts.
A throttle by tenant alone could refuse from the headers, but one full metro or model would then throttle that tenant everywhere.

## A lost owner

A forwarded stream used to wait for its owner's session to end, and then for a sweep. The sweep read 24 slices in turn and awaited each one's claims:
on saturated routers, adoptions came 2.5 to 11 s after the session's end. Now a sweep's claims run concurrently, and a reader names the routers that it has lost,
so that the next one claims the request at once. That is safe even if the owner lives. Simulated, it adopts 0.13 s after a kill.

`owner-faults.toml`, seed 9101: 400 real homes at 300 requests/s behind HAProxy, on an idle 32-core machine. It had no violation.
Each row lasts until 10 s after the repair, so the second slow disk includes the start of the next failure.

| Failure | Unkeyed on time, after 2 s | Slowest answer | Streams cut; silent for 3 s | Requests that failed after retries |
|---|---|---|---|---|
| Journal killed | 99.40% | 1.07 s | 0; 293 | 453 |
| All routers killed | 99.81% | 0.94 s | 203; 0 | 445 |
| One router killed | 99.90% | 0.21 s | 0; 0 | 0 |
| One router silent | 99.88% | 0.82 s | 0; 0 | 0 |
| Leader's fsync 60 ms | 99.80% | 0.94 s | 0; 0 | 0 |
| Leader's fsync 300 ms | 98.64% | 0.81 s | 0; 0 | 0 |
| Home links down for 3 s | 98.28% | 0.86 s | 1; 308 | 0 |
| All routers silent | 99.81% | 1.00 s | 0; 173 | 416 |

## Not built

A client could name the next metro in a new key when its owner is down. Until then such a request gets 503.

## One streamed call

A forwarded stream took three calls before its receipt: submit, confirm and follow. Its first token could not leave the owner until two round trips after the acceptance.
Now one call carries all three. The entering router sends a receipt for the answer, and the owner confirms and starts to relay at once, one round trip after the acceptance.
A keyed request needs no receipt, so it is relayed as soon as it has won. A broken call continues by ID, as before.

The client's 200 still waits for the owner's confirmation. Without that wait, a lost receipt would cancel a request whose client has its ID.

On real processes at 22 requests/s, three runs each, the routers used 16.5 to 19.4 ms of CPU per request before and 16.6 to 17.8 ms after, with idle work. The median first token was 350 to 382 ms and 367 to 383 ms.
So no gain was measurable there: the prefill hides a hop of 30 ms.

## One large customer

The hash ended at the first user message. With a few-shot example or a fixed greeting, all of a customer's requests shared two metros: on 12 metros, 41% completed, and 21% with keys.

| Option | Result |
|---|---|
| Continue down the ranking past busy metros | Rejected. It fills each metro in turn, at the cost of its other tenants, and a conversation's next turn finds another metro |
| Hash through the last user message | Rejected. Every turn would lose its cache |
| Rank by the first message whose prefix is not frequent | Rejected. One quick agent loop is frequent too, and would move at each turn |
| Rank by the first message after the longest prefix that many requests continue differently | Chosen |

The entering router keeps a trie of message checksums, to which each request adds at most one node. Routers exchange nothing, so they can disagree about an opening near the threshold. That costs only caches.
A prefix below 0.25% of a router's requests is not spread, so that a small customer's long document is computed in one metro.

The first version took the end of the 256 checksums for the end of the request, and scattered every longer conversation. A test of an agent loop found that.

On real processes with 12 metros of two homes, 36 requests/s through one entry were 100% clean with distinct first messages, 98.97% with an example, and then 100% with the example and keys.
The six refusals probably fell into the first 16 requests, which the router then needed to learn the opening. It now needs 8.

## Batched relays

An owner wrote each relayed chunk alone. Now all but a stream's first wait up to 10 ms, for the chunks of other streams. Homes send in groups, so at 50 requests/s an owner's writes fell from 38 to 15 a stream.

`scripts/forwarding-benchmark --metros 1 --requests-per-s 150`, three alternating runs on two shared cores, in ms of CPU a stream:

| | Entry | Owner | Its journal and the entry's, one replica each |
|---|---|---|---|
| Before | 1.97, 2.03, 2.10 | 3.06, 3.12, 3.24 | 1.19, 1.20, 1.26 |
| After | 1.94, 1.83, 1.94 | 3.12, 2.98, 3.15 | 1.25, 1.19, 1.29 |

The gain is small, because loopback writes are cheap. The entry's profile is flat: 62% is the interpreter, and its largest parts are the writes to clients (13%), the relay (10%) and parsing (10%).

Since homes' links are [polled](router-cpu.md#a-change-of-design-polled-links), one iteration of the loop reads most chunks. So a batch now ends with that iteration, and no link has a timer.
An entry could poll its links to owners in the same way. Both were measured at 70 requests/s, with a temporary patch that spread the calls over 50 links, each with a delay of its own. Two pairs ran side by side, in ms for a stream without a key:

| | Entry | Owner |
|---|---|---|
| Before | 3.37, 3.41 | 4.60, 4.63 |
| Both changes | 3.30, 3.32 | 4.56, 4.60 |

The first change was kept, because chunks leave 10 ms sooner. The second would delay them by 25 ms for 3% of an entry. The commit "Poll the links to other routers too" has it.

## Two routers of each metro

In [the run at full size](time-breakdown.md), each of 120 entry routers polled all 150 other routers every second, and each of those relayed to all 120.
Now a router of a large entry polls and uses two of each metro, which cuts that entry's links to a metro's router from 60 to 24. At most 64 polls that may need a dial run at once. [target.md](target.md#an-idle-router-among-60-metros) has the gain.

| Choice of the two | Result |
|---|---|
| At random | Rejected on paper. A router's load would vary by a tenth, and by much more behind a small entry |
| By the caller's index, with the next routers in a ring as substitutes | A property test showed that a failed router's neighbour gets a third more than the others |
| By the caller's index, with pseudorandom substitutes | After a failure, loads differed by a tenth even with 840 callers |
| The permutation that the caller's index numbers | Chosen. With 60 callers and 7 routers, the busiest has at most 5% more than the mean, and 25% after a failure. With 36 callers that was 17 and 42%, so an entry with fewer than eight routers for each of the metro's uses all of them |

## A router on a slow machine

Simulated with 12 entry routers and five metros of four, of which the slowest was paused 45% of the time, for 80 ms on average and at most 1 s. Two seeds, each with about 1,700 streams of each kind:

| | Unkeyed | Keyed |
|---|---|---|
| No pauses (one seed) | 99.8% | 99.7% |
| Pauses | 98.6, 98.7% | 98.0, 98.2% |
| A router's weight falls steeply with answers later than 0.25 s | 98.7, 98.9% | 98.7, 98.5% |
| And a vote that took 0.2 s makes the next one draw another router | 99.3, 99.2% | 98.7, 98.9% |

The noise is about 0.3 points, as the unkeyed figures of the last two rows show. Only the second change was kept, and [later replaced](slow-voters.md).
The first feeds load back into the weights just when all routers are late, and the simulator has no CPU time with which to show an oscillation.

## The rules as built

A router hashes the tenant, the model, `prompt_cache_key` and the messages through the first user message, and ranks the metros by
weighted rendezvous hashing. The first metro gets the request, so every turn of a conversation finds its cache
through any router. A request that refers to an earlier response goes to that response's metro, unless that has no weight or lacks the model.

The entering router applies the limits, and the owner checks its proof of the API key, also for a call by ID. If it has not received a new key yet,
it answers 503 `registry_stale`, and the request goes to the next metro. The deadline includes the hop. A forwarded request
is never forwarded again. A router forwards even while its own journal is down. It prefers the owner's routers that answer quickly and are near it and their homes, and avoids one that has been quiet for 0.1 s after a call.
An entry with eight times as many routers as a metro gives each of them two of that metro's, and substitutes others for those that fail.
If the owning router dies, another adopts the stream at once, or after 1.4 s of silence. From 2 s after a metro lost its journal or
routers, at least 99.4% of unkeyed requests were on time (`hearthline bench scenarios/owner-faults.toml`, 32 cores, with the testbed's load generator instead of an SDK).

| Case | Result |
|---|---|
| The first metro is known to be down, or lacks the model | The next metro takes the request |
| It replies busy or 503 | The next metro is tried, unless that is busy too, or too far away to reply in time, or the first one's commit may still succeed |
| Only some of its routers are busy | Another is tried |
| The router that got the request dies | 503 `metro_unavailable`, because it may be running. With an `Idempotency-Key`, another router of that metro is tried |
| No answer has come 0.8 s after the arrival | 503 `metro_unavailable`. The repeat of a key may take 2.7 s longer |

A silent router may have accepted the request. So the entering router confirms exactly one ID before it sends the 200, and an owner cancels, unbilled, a
request that stays unconfirmed for 30 s. After such a silence a refusal is 503, never 429.

A call by ID goes to a ready router of the ID's metro. While none of them can be dialled, it gets 503 `metro_unavailable` at once.

Conversations that open with the same messages, such as a few-shot example or a fixed greeting, are ranked by their first message after those.
A router treats an opening so once it has seen 8 continuations in about a minute, and they are 0.25% of its requests. The opening can have 256 messages after its first user message.

A table holds at most 1,000 metros and 1,000 fixed tenants. `forwarding show` calls a metro of weight 0 `settled` once it has no fixed tenant, stores
no request, file, batch or conversation, and no idempotency key depends on it.

## A journal that has just stopped

A router counts its journal as unavailable after a write's timeout of 1 s. Until then it granted every forwarded request, and each got 503 ([K1963](bugs/K1963.md)).
An earlier refusal helps only if another metro can take the request, because most pauses are elections of 0.3 s. So the entering router says whether its next metro is ready and not busy.

Simulated `majority-loss.toml` at a quarter of its size, seed 1:

| | Killed | Silent | Clean |
|---|---|---|---|
| Before | 0.28 s | 0.56 s | 98.70% |
| Refused once five writes have waited 0.25 s without a commit | 0.08 s | 0.23 s | 99.40% |

The cost is a hop and a cold cache for the requests of such a pause, and a keyed one's grant then waits for its votes. Commits that are slow but continue change nothing.
A first version took a write's timeout for progress, and so accepted requests again one second into the outage.
It also never returned to the first metro if the next one refused ([K1969](bugs/K1969.md)).
