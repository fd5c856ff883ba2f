# Idempotency keys are decided by votes

## Problem

A key was stored in the metro that the routing hash named. So its location depended on the first message and on the weights, which caused [K12](bugs/K12.md),
[K13](bugs/K13.md), [K202](bugs/K202.md) and [K419](bugs/K419.md). A keyed request could not use another metro, and got 503 while its own was down.

## Options

In both designs, the tenant and the key select the metros. The running metro commits the claim with the record, and proposes it during the prefill.

- **One home:** one metro decides. Commit 1aad4485 has it, with `scripts/compare-claims`.
- **Votes:** two of three metros decide. This was chosen, because a metro's outage then costs keyed requests no more than others.

`scenarios/key-faults.toml` has an entry and three metros, 75 requests/s, and keys on half of them. A metro loses a third of its servers, then is killed for 12 s, then is silent for 12 s.
These are the clean shares of unkeyed and keyed streams in each phase, simulated, for three seeds together. A phase has 2,100 to 3,500 streams of each kind.

| | No fault | A third of a metro | Metro killed | Metro silent | Keyed errors after retries in the last two |
|---|---|---|---|---|---|
| Release 0.8.0 | 99.95%, 99.95% | 99.75%, 99.75% | 96.6%, 81.2% | 96.1%, 83.3% | 1,093 |
| One home | 99.91%, 99.86% | 99.60%, 99.61% | 96.5%, 80.3% | 95.8%, 82.0% | 1,109 |
| Votes | 99.95%, 99.81% | 99.64%, 99.72% | 96.4%, 96.2% | 95.8%, 96.0% | 222, against 207 unkeyed |

The errors that remain are streams that were running in the failed metro.

The same scenario ran on real processes, on 14 cores, without saturation. One home is commit 1aad4485, and votes are the later code with [one write](#the-claim-and-the-prefill).
These are the unclean unkeyed and keyed streams, in one run each with seed 11. A phase has 700 to 1,200 of each kind.

| | No fault | A third of a metro | Metro killed | Metro silent |
|---|---|---|---|---|
| One home | 0, 2 | 1, 4 | 42, 200 | 41, 190 |
| Votes | 1, 2 | 0, 4 | 40, 34 | 41, 45 |

Six earlier runs on three cores were saturated, and so invalid. Commit c7aa3383 still has the model of one home.

The first version's cost was measured without faults: one router and one replica in each of the four metros, 22 requests/s on three cores, three runs of 30 s each, of which two were invalid. The CPU times include idle work.

| | Clean | Median first token, ms | Routers' CPU per request, ms | Journals' CPU per request, ms |
|---|---|---|---|---|
| No keys | 98.9 to 99.7% | 367 to 383 | 16.6 to 17.8 | 24.5 to 26.5 |
| All keyed, one home | 98.3 to 99.3% | 379 to 390 | 19.7 to 21.2 | 31.4 to 33.7 |
| All keyed, votes | 97.6 to 98.7% | 398 to 404 | 23.4 to 24.6 | 38.0 to 41.1 |

So votes cost about twice as much as one home: three remote reads and writes instead of one. At this rate no commits share a batch, so the cost at the peak should be lower. That was not measured.

The code's size decided nothing. The designs differ in four lines, because they share the rule for recovered journals below.

## Decisions

**Unanimity replaces a scan.** A voter that has lost its journal must not count. A sole home would then have to scan every other metro for its keys. Instead, a claim also wins if every
metro has it. The metro that runs a request always has its claim, and rebuilds that from its own archive. The same rule covers a fleet of two, a lost metro and the first table.

**The metros maintain the voters in the object store, not in the registry.** A change needs two facts that only a metro knows: that its journal exists, and when its earlier claims expire.
One object with compare-and-swap has both, so no operator has to end a change or an upgrade.

**A key is free again only on the word of its request's metro:** the request was refused for good, or is gone after its retention. So a stored claim may outlast a short retention, and needs no renewal while a request runs.

## What failed

| First version | Failure | Now |
|---|---|---|
| Any caller could use unanimity | The property test found two winners: a caller with an earlier list of metros did not ask the one that had run the request | A recovered voter refuses callers with earlier lists |
| A request without a result ran on, for its repeat | In the upgrade test, it kept its metro's vote, and the key of the earlier request stayed split | It is refused, and its votes are freed |
| A split gave the new request's votes to the older one at once | By reasoning: a repeat could win for the new request meanwhile | Votes move only after the refusal's commit |
| A recovered journal settled as soon as it had no claim | A later restore returned claims that nobody asked for ([K419](bugs/K419.md)) | It waits 26 hours |

## The claim and the prefill

A keyed request read its key, committed, and only then sent its grant. Each voter also read before it wrote. With sites 30 ms apart, keyed streams were 85% clean on real processes, against 99.3%.

**One write.** A claim is put if its key is absent, and the same transaction reads the filter. If that matches, the archived claim holds, and the new one is deleted. A voter always writes so, and the running metro only after the stale read below.

| When the grant is sent | Result |
|---|---|
| After a claim that overlaps the search | Rejected on paper. Each busy reply would need two writes, and a claim without a record needs its own fencing |
| Always at once | Rejected. Every repeat would start a prefill |
| After the commit, or after a third of the slack | With a journal that stalled for 5 s, six SDK retries each generated beside their first request, for up to 2 s |
| The same, but a retry always waits, and so does any request while commits take over 0.8 s | After a journal's loss, an early grant generated on for up to 6 s, beside its retry in another metro |
| And an early grant is stopped when its write stalls | On starved cores, unmarked repeats of finished requests started work. A crash during the lookup of an archived key left a record, which an adopter ran |
| And only if a stale read has shown the key as new | On starved cores, 2 of 385 requests still ran beside a concurrent call with their key |
| And only for the first call that a router of the metro has registered | Chosen |

A commit that misses the deadline gives 503, with or without an early grant. The first version acknowledged such a request late, which weakened P4.

The stale read asks the nearest replica alone, during the search, and waits for no disk. Any other key is read first, as before. So a second prefill needs a later call to overtake the first, or a change of the routers.

**Two remote votes.** With its own metro, three journals then have the claim. [The two quickest](slow-voters.md) are asked first, and the third after a disagreement or 0.2 s.
One remote vote would do where the running metro is a voter. But a lost metro and a restored one would then let a key run again.

Simulated at 75 requests/s on 100 homes, the same 6,058 streams had these unclean shares, before the stale read was added:

| | No keys | All keyed, before | All keyed, after |
|---|---|---|---|
| One metro | 0.10% | 0.08% | 0.10% |
| One metro whose commits take 100 to 200 ms | 0.10% | Not run | 0.12% |
| Five metros, one with replicas 30 ms apart | 0.23% | 0.50% | 0.25% |
| Five metros, all of whose commits take 100 to 200 ms | 0.10% | 32.1% | 0.84% |

The last row was blamed on the votes, which follow the record's commit. That was wrong: the cause was [copies of slow writes](commit-path.md#at-full-size), which each cost a claim two more round trips.
With an entry and four metros, and 6,700 streams of each kind, keyed ones fell from 0.80% to 0.31% and 0.12% on two seeds. Unkeyed ones had 0.30% and 0.15%.

**Without the early grant.** It costs P2 an exception, so two designs without one were measured. Both told placement the expected wait, so that it chose faster GPUs.
The first is an optimistic bound for a claim that overlaps only the search: the grant waits for one confirmed write that starts at the request's arrival, and no refusal has to withdraw anything.
The second grants after the record's commit. The simulated cells are unclean shares of 6,700 keyed streams in one metro, where unkeyed ones had 0.02 to 0.08%.

| | Commits of 60 to 120 ms | 100 to 200 ms | 150 to 300 ms | Real fsyncs of 30 ms and of 100 ms at full size: lost |
|---|---|---|---|---|
| The early grant | 0.10% | 0.07% | 0.09% | 0 and 0.09 s |
| A claim during the search | 0.13% | 0.24% | 0.92% | 0.08 and 1.36 s |
| After the commit | 0.13% | 0.79% | Not run | Not run |

Even the bound misses both goals, 0.1 points and 1 s, and it would store a claim for each 429, against P4. So the early grant stays.
P2 now bounds the exception: one unseen generation for each losing call, for at most 3 s. `scripts/_promises/rules/keys.py` checks that.
A first measurement showed no loss for the bound. Its patch had missed the table of effects, which the equal start times of the engines revealed.

`scripts/forwarding-benchmark --requests-per-s 80` gave the CPU time that a key adds, with an entry and four metros of one replica each. Two alternating runs on two shared cores, in ms:

| | Routers | Journals |
|---|---|---|
| A read and a write at three voters | 3.1, 3.6 | 2.9, 3.2 |
| One write at two voters | 2.3, 2.4 | 1.4, 1.7 |

A vote may wait 25 ms for another transaction's batch. Votes are not batched between routers: in a fleet of 30 metros, one link carries about three a second.

## Split votes

At first only a loser's own router freed its votes. If it died, or an adopter ran the loser to its end, the key could get 503 for a day ([K766](bugs/K766.md)).

| Option | Result |
|---|---|
| Rounds, as in Fast Paxos | Rejected on paper. Votes expire and are lost one at a time, so a round's number can go back, and a stale higher round then overwrites a winner |
| An adopter repeats the election | Rejected on paper. It cannot refuse a request that may be acknowledged, nor wait for voters without weakening P1 |
| The outcome records the result, and any caller repairs | Chosen. It needs no further write |

An outcome says that its request won, was refused, or was adopted and never followed. A caller without a decision asks each claim's metro, and then:

1. Replaces the votes of refused and expired requests.
2. Attaches to a request that has won, even if the votes no longer show that.
3. With three reliable votes for three ended requests, gives the oldest's vote to the newest. None has won, and none can be refused any more.
4. Otherwise gives the free votes to the oldest request.

`tests/models/test_vote_claims_model.py` runs the production rules with stale replies, late proposals, up to three recoveries and an expiry: 19,000 states.
Omitting any of six rules gives two winners. [K830](bugs/K830.md) is the one state that stays undecided.

## A day of claims

A metro can store 42 million claims: 150 keyed requests/s, each in three journals. As journal keys they would take several gigabytes. Each claim moves to the object store within 10 minutes.

At first the journal kept three bytes of its hash and one that named its object, and only the journal had that index. A recovered journal had to read a day of the archive's log, or 230,000 objects.
Now each of 1,024 slices has a manifest in the object store, and the journal has a copy of its fingerprints, at two bytes each. A recovery reads the manifests, and the log since the sweep's checkpoint.

The price is a second read for a probable repeat, and more of them: 0.06% of new keys, instead of 0.005%. Every claim is now archived, however few there are, because that bounds the log that a recovery reads.

`scripts/claims-benchmark` fills one real etcd 3.4 replica for 450 claims/s. One run each:

| Buckets | Filter, of 84 MB of fingerprints | With the recent claims | During the sweep | Filter restored in |
|---|---|---|---|---|
| 65,536 of 1.3 KB | 135 MB | 169 MB | 176 MB | 5.1 s |
| 16,384 of 5 KB, chosen | 101 MB | 137 MB | 141 MB | 3.4 s |

The restore's time lacks the object store's delay for 2,048 calls, 16 at a time. The sweep takes 2% of a core.

An old repeat needs up to five reads of the object store, which exceeded the 0.8 s that an entry waits. The owner now reports a repeat at once, and the entry then waits longer.

A filter in the object store alone would make a restarted router depend on it. One filter for each period would need a read of each.

## A voter catches up

A recovered voter had its archived claims, but not those of its last ten minutes. Its vote did not count, so no key ran twice at once. But voters that lost their journals in turn left the request's own metro with the only copy ([K640](bugs/K640.md)).

| Option | Result |
|---|---|
| Refuse all votes until the catch-up has ended | Rejected on paper. Such a vote already counts only if every metro agrees, and a metro that is declared lost cannot be waited for |
| Copy the other voters' tables | Rejected on paper. A table has only digests, from which the voters cannot be computed, so a voter would copy every metro's claims |
| Every metro always sends its winners to their voters again | Rejected on paper: 450 further reads a second in each journal at the peak |
| The voter follows the other metros' logs, from its own checkpoint and for two hours | Chosen. It replaces the job that sent copies in a fleet of two, where a metro that lost its journal did not get them again either |

The reader keeps the position, with its journal's cluster ID, so a further recovery starts again by itself. A metro returns only its own winners, and only to their voters.

## The rules as built

The hash of the tenant and the key selects three of the table's metros as its **voters**, whatever their weights. The metro that runs a request commits the key's
**claim** with the record, and proposes it to two other voters during the prefill. A third is asked if they disagree, or take [longer than usual](slow-routers.md#keyed-calls) or 0.2 s. Each voter keeps the first claim that it gets. The request is acknowledged once two of them have its claim.
Otherwise it is cancelled, unseen and unbilled. Its client attaches to the request that has won, or gets 503 if none has.

| Case | Result |
|---|---|
| One voter is down | No effect on new keys. A repeat of a request that ran there gets 503 `metro_unavailable` |
| Two of a key's voters are down | 503 `metro_unavailable` |
| The table has fewer than three metros | One metro with a weight or a fixed tenant decides each key, and its keys get 503 while it is down. An entry as the third metro avoids that |
| Concurrent calls in several metros split the votes | Each is cancelled and tried again, or gets 503. If a router dies meanwhile, a repeat repairs the votes once the requests have ended |
| A metro's journal was restored or replaced | It accepts no key until it has read its claims from the object store. For 26 hours its vote counts only if every metro agrees, so a key then needs its other two voters, or all metros |
| A metro enters or leaves the table | A key needs both its old and its new voters, until the earlier claims have expired: at most 26 hours. So let the old voters' journals bear the load of that day, and give a new fleet a minute before its first key |
| The fleet gets its first table | Every key also needs each metro that still holds a claim from before. `forwarding show` lists those as `has earlier keys` |
| A metro in the table has never been bootstrapped | It is no voter until then |

The metros maintain the list of voters themselves, in the object `claims/homes`. Requests read only its copy in the journal.

A claim is kept for its request's retention, at most 24 hours, and two more hours. After 2 to 10 minutes it moves from the journal to the object store.
The journal keeps two bytes of it, as a filter. So only a repeat of such a key needs the object store, and about one new key in 1,000 at the peak.
Three metros store each claim. With 150 keyed requests/s in every metro all day, claims take about 140 MB of each journal (`scripts/claims-benchmark`).

A key can run again only if its request was lost from the journal before it was archived, and no other metro has its claim.

`hearthline_key_elections_total` counts the elections by `result`, and `hearthline_missing_votes_total` the unanswered proposals by `voter`. The alert `KeysUndecided` fires when over 1% get 503.
