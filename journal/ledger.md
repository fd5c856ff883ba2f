# The ledger and homes' pay

**Problem.** Homes could be credited only with what tenants were billed. That has no availability, although placement by energy leaves slow GPUs idle, and its `gpu_ms` was slot time ([K940](bugs/K940.md)).

## Storage

Busy time is a union over up to 15 routers of three metros, so counters cannot be added. A GPU's hour holds intervals at 0.1 s, whose union is idempotent, and counts, which need each delta exactly once.

| Option | Result |
|---|---|
| The home keeps the ledger | Not built: every figure would be its claim |
| Derive it from the usage log | Not built: no availability, no lost attempts, and a month is 12 billion records |
| Each router updates the hour's object | Not built: 1.7 MB for 1,200 GPUs, rewritten by 15 contending writers every 30 s |
| Close an hour after a delay, and drop its intervals | Not built: a delta that follows a long outage is then doubled or lost |
| Immutable deltas, merged into a new version of the hour, and committed by a conditional write of the month | Chosen. The hour names its deltas, so any lateness and any number of mergers are exact. A report reads one object for each metro |

With 1,200 busy GPUs, a delta has 31 KB, and an hour 1.7 MB, which is 36 GB a month for 36,000. Merging five minutes into a nearly full hour took 1.4 s of CPU on a saturated machine, with a longest step of 80 ms, which decodes the hour.
One router does that every five minutes, and more often while someone reads. Rows encoded as bytes would shorten that step; it was not tried.

## Tokens

| Option | Result |
|---|---|
| The bill's counts: the lower of the home's and the router's | Rejected. A home could claim up to the router's limit, which has margins |
| The router's limit without margins | Tried. Without a tokenizer it counted 18,010 tokens for the fake engine's 1,200, because that estimate must never be too low |
| The tokenizer's count, or else words | Chosen. It is independent of the claim, and errs low |

Tokens were first recorded at the outcome's commit, which paid for answers that nobody was billed for ([K1101](bugs/K1101.md)).
Now the bill carries the router's counts, and the archiver that applies a usage record pays the lower of the two. Its write is conditional, so no other archiver repeats the pay. Lost and preempted attempts earn nothing: a home could send one token, report a preemption, and be paid for the prompt.

## Availability

| Option | Flaw |
|---|---|
| Reported slots | A home declines everything, or claims to be full |
| Reservations without a grant | A home needs no GPU to pull |
| Any recent completion | One request in each period suffices |
| Audits' examinations | They need canaries, and repeat until a GPU has time |
| A probe decides the time before it | A home refuses for a while after each probe, and the long gaps are paid |
| A probe with a background deadline, built first | A home can decline every stream |
| A stream at memoryless times decides the time after it | Chosen. The expected paid share is the served share, whatever the home's schedule |

`tests/ledger/test_observations.py` checks that on simulated days. Probes run only while availability has a rate, because they cost energy and evict llama-server's caches.
One real GPU can answer probes for 16 claimed ones, so the operator sets the number that is paid.

## Measurements

| Check | Result |
|---|---|
| Energy, against the engines' logs, in the reclaim run of [clean-share.md](clean-share.md) | 1.642 MJ and 1.592 MJ. The 3% are the links' round trips |
| Output tokens, after a store outage of 50 s and a kill of one of five owners | 1,761,619 of 1,788,305. The rest is about 15 s of that router |
| Paid availability, with one of three routers killed 29 s after its last write and restarted 10 s later | Its two homes lost 37 and 41 s, and the other six nothing |

`scripts/ledger-benchmark` links 36,000 emulated homes to one router in each of 30 metros, on 16 cores of an EPYC VM with the embedded store. The month's totals are synthetic. The homes were idle; with full buckets, the sum for a ranking adds 0.1 s on each router.

| Command | Three runs, s |
|---|---|
| `home list --sort missed --limit 20` | 0.52, 0.58, 0.55 |
| `home list`, 36,030 rows | 0.79, 0.70, 0.78 |
| `home show`, with 24 full hours | 0.87, 0.70, 0.72 |
| `home logs` | 0.53, 0.52, 0.55 |
| `status` | 0.80, 0.67, 0.52 |
| `payout report --csv`, 36,030 rows | 1.24, 0.95, 0.91 |

## CPU

`scripts/core-benchmark` ran a router with and without the ledger and the clean share side by side, for over 60 s, with `chunk_interval_ms` 200. That router samples all 400 homes, five times its usual part. A request took 3.4 to 3.8 ms.

| Design | Added CPU time, three runs |
|---|---|
| Each attempt updates its rows at once; 150 requests/s | 1.9%, 1.8%, 2.4% |
| Attempts are added in batches of 128; 110 requests/s, shared cores | 1.6%, 1.8%, 2.6% |
| Also, words are counted without a split | 1.1%, 1.3%, 1.2% |

The guess that cold caches in the recorder were the cost was wrong: batches gained nothing measurable. Timers then showed 65 µs in the split of the answer, which is now 14 µs. The attempts take 20 µs, the samples 9 µs and the stream's result 5 µs.
The runs are shorter than the interval of merges, and had no probes. By their counts, those add about 0.2% and 0.4% of a loaded metro's CPU time.

## Faults and probes

No claim of slots, watts, GPUs or token counts raises the pay. Busy time and energy are not paid, because a slower engine would raise them, so let the token rates cover electricity.

While availability has a rate, routers **probe** each offering GPU with a real stream of up to 400 words, at random times, on average every 5 minutes. The result holds until the next probe.
So a GPU that serves a quarter of its offered time is paid for about a quarter. Idle time before the rate was set is not paid, nor is that of a drained or quarantined home, or of a GPU too slow for a stream's deadline.

A home can still pad its answers, up to `max_tokens` and the catalogue's context, or recognise probes and answer only those. Audits limit the first. Keep token rates below your lowest prices, for cached input and batches too, or a homeowner can profit as a customer.

Every 30 s, each router writes its observations to `ledger/METRO/` in the object store, through a router of the home's metro. The report merges them first, so only a neighbour's last 30 s can be missing. Nothing expires, and a GPU adds about 1 MB a month.

| Fault | Doubled | Lost |
|---|---|---|
| A router is killed | Nothing | If it archives, the metro's last 30 s of tokens. For the homes that it sampled, about 45 s of availability, and up to 90 s while 1,200 homes are probed again |
| The object store is down | Nothing | Nothing, until a router has queued 64 MiB, about 18 hours for 1,200 homes. `LedgerNotWritten` fires |
| A router is killed or stopped while the store is down | Nothing | Also what it has queued |
| Several routers merge at once | Nothing | Nothing |

Routers' clocks must agree, as the alert `ClockSkew` checks. One router samples each home's availability, so the home earns none while that link is down. A stolen router can falsify its own and its neighbours' ledgers.
