# The independent check

## Problem

The testbed's load generator and checker were written with the system, and may share its blind spots. So the promises are checked
again from outside, by a model that wrote none of the code under test, with a recorder and a checker that import nothing from it.
Since release 0.7 they are `scripts/check-promises`. [promise-check.md](promise-check.md) has the check of release 0.9.0. The sections from [Method](#method) on describe earlier checkers, which are not in the repository.

## The check of release 0.7

One model wrote the checker. A second reviewed its rules, added the directed scenarios, read the code that had had no second reader,
and wrote the fixes below. Those fixes have tests that failed first, but no other reader.

### Result

All 27 scenarios ran at commit b8eac97 with the new seed 7, nine at a time on 20 cores of a busy 32-core VM: 27,910 requests, of which
20,403 were acknowledged, and 484 faults. None lost or changed an outcome, spliced a stream, exceeded a lease, refused or started late, or billed wrongly.
26 passed at once. Two results need explaining:

- **`full-journal` refused one of the other tenants' 147 streams with 503.** The checker called that inconclusive, but the reply was immediate.
  The likely cause is that the flood writes about a tenth of that 8 MiB quota between two readings of the free space. P5 allows such a refusal.
- **`moves` had failed two commits earlier:** one request saw four crashes, where the docs promised three. One crash counted against a request that had
  just been sent to the dying engine. An engine does not say which request crashed it, so the docs now give the true bound, five attempts. The sequence now keeps new work off that engine.

### Promises, conditions and scenarios

Every rule applies to every scenario. The last column names those that provoke the condition.

| Promise | Condition | Why it remains | Scenario |
|---|---|---|---|
| P1: one outcome | A router and a majority of intact disks | Consensus needs a majority | `outages`, `site-power`, `disks`, `routers`, `sqlite` |
| | A restore or a forced recovery loses the last writes | They may have been only on the lost disks | `restores` |
| | A non-streaming call has no ID before its outcome | Its status must describe the outcome | `routers`, `stalls` |
| Moved work is not dropped | 5 attempts; 2 or 3 crashes; 30 s without a reader; 1 hour | Unbounded retries would let one request crash every engine | `moves`, `crashes`, `graceful-stops`; the hour only in the simulator |
| P2: the same completion | Until its expiry or erasure, which no clock or outage hastens | Storage is finite | `outages`, `clocks` |
| No duplicate generation | An engine that ignores a cancel | Only a signal stops it, with all its other streams | `ignored-cancels` |
| | Up to 10 s on an unreachable home; a forwarded request whose owner is silent | **A choice**, see below | `moves`, `forwarding-routers`, `forwarding-metros` |
| P3: the lease | A watchdog; configured watts; 0.5 s after a thaw | A frozen machine runs no code | `homes`, `managed-engines`, `ignored-cancels`, `old-homes` |
| P4: busy, not queued | A router gets its core; a lossy link or slow journal makes a request late | No reply can precede the delay | `stalls`, `forwarding-stalls`, `slow-paths`, `overload` |
| A key runs once | In an overload, a repeat can get 429 | A lookup for every refusal would let a flood load the journal | `overload`, `forwarding-weights` |
| Refusals are free | A broken call, or a repeat whose reply fails, may be billed | No commit is atomic with a reply | `stalls`, `random` (which also kills exports) |
| P5: no crashing | Requests sent together each get a first try | Nothing is known of them before | `crashes` |
| P5: no starving | Some requests are late or refused | Shares are estimated from recent traffic | `floods`, `full-journal`, `overload`, `forwarding-overload` |
| P5: no reading | Timing, on an engine that ignores the salt | **A choice** for llama-server, see below | `graceful-stops`, with a salted engine only |

Three conditions are avoidable, and remain:

- **Concurrent attempts.** A router could wait until an unreachable home must have stopped. Every such move would then pause for 10 s more,
  to save GPU time that nobody sees or pays for. The longest overlap measured was 5.2 s.
- **llama-server's shared cache.** Slots saved and restored for each tenant would close it. That is not built. Ollama has no such interface.
- **A forced recovery** discards log entries that the survivor holds but does not know to be committed. Release 0.6.0 kept them by editing etcd's log, the mechanism
  that lost writes elsewhere. No design keeps entries that only the lost disks held. The test runs under load again, and may lose only each writer's last write.

The project's own tests alone cover audits, hostile homes, `forwarding set --lost`, five crashes on homes of 0.6.0, and the upgrade from format 1.
`slow-paths` drops packets but adds no delay. etcd 3.6 is untested, because neither Debian nor conda-forge had it.

### Rules that were weaker than the promises

| Rule | Gap | Now |
|---|---|---|
| Time limits | A miss passed if any router had waited as long for a core | The run is inconclusive. Without forwarding, only the called router counts for a refusal or a start |
| One attempt at a time | Any fault of the home allowed 10 s of overlap, even a reclaim. No output lasted 10 s | Only a partition or a pause does, and outputs last 25 s |
| A failure has a cause | Any cancel that a client first saw after 30 s passed, and any two faults of engines explained `engine_crashed` | The outcome's own time and the request's own engines count |
| P4 | Only 429 was timed, so a late refusal could pass as 503. A rejected grant exempted a request | Each 503, broken stream and move needs a fault. Without one, the first token is timed. A first submission's 503 is due in 1.8 s, in the testbed's checker too |
| A forwarder may resend | Every reply after 0.6 s was exempt, so most non-streaming calls were | It needs a fault of a server |
| No starvation | A quarter of the others' requests could get 429, and any number 503 | 5% may be late or refused |
| A refusal is not billed | One unanswered call explained every estimated bill, even a refused connection | The prompt's size must match |

The earlier corrections for closed streams, adoptions and overtaken prefills were right. The testbed's checker does not match a keyed refusal to engine
runs after an ambiguous try. That is right too: the earlier try may run under the same label, and a second concurrent run is still reported.

Five of the new rules changed after they failed:

| Reported | Why it changed |
|---|---|
| Streams that broke without a fault | One disk fault also kills the routers |
| A 503 after 5 s | Three pauses of its router had followed each other without a gap |
| The 503 in `full-journal` | The flood is its documented cause, and the limit of 5% applies. In return, only 0.4 s without a core now makes a 503 inconclusive |
| A call with no answer for 20 s | It did not stream, and its work was waiting for power |
| A cancel billed for 89 tokens of at most 40 | A home of 0.6.0 reports no counts, so the router estimates four bytes a token, as documented. Fake tokens have 15 to 17 |

### Findings

| Finding | Found by | Cause |
|---|---|---|
| After a change of weights, keys got 503 until a router restarted | The rule for 503s, on an earlier record that had passed | An owner without clients never polled, so one failed lookup excluded a router forever |
| One router could make every disk of a journal stale | Reading | It kept the histories of a newer journal, as on a machine that moves to another metro |
| A revoked replica kept receiving every write | Reading | A revocation did not replace the secret of etcd's peer port |
| Any prompt could use llama-server's cache | Reading | Empty parts, unrendered tools or a refused request counted as the tenant's own prefix |
| Another user's engine was withheld after each boot | Reading | The watchdog cannot see that user's descriptors, and took the process for a reused ID |
| `pid_path` could name a process that is not the engine | Reading | A fresh ID was never checked for a port. Another user's still is not |
| An expired request gave 404 instead of 410 | `clocks` | The choice compared the ID's time with a wall clock. The test accepted any error |
| A rolling upgrade could shut out a healthy replica of 0.6.0 | The test suite, on busy cores | A restarted leader did not wait for an election |
| An earlier quarantine could replace a home's release | Reading | A metro that had not seen the quarantine wrote nothing |
| No router was a witness, between two commits | `floods`, which could not start | A new HTTP client omitted the content type |

## Method

`hearthline up --journal etcd` runs 12 homes and 3 routers. The recorder uses only `cluster.json`, the
documented commands, signals, the engines' `/stats` and run logs, plain HTTP and the official SDK. It
offers about 17 requests/s for 3 minutes: both APIs, streaming or not, background, keys sent twice
through random routers, second readers, resumes, cancels, deletes and disconnects. Meanwhile:

- two bursts of 200 streams meet 96 slots;
- power is cut fully and partly, also with the agent paused or killed;
- agents, engines and whole homes are killed, stopped and paused;
- routers are killed, paused and drained, singly and all together;
- one, two or three replicas are killed or paused, and return with intact, empty or old disks;
- several of these happen at once.

Every ID is then fetched, the cluster is restarted with one bad disk, and every ID is fetched again and
compared with the usage export. About 300 further checks cover the interface and bad input.

The machine's 32 cores had a load average of 40 to 75. The recorder measures its own scheduling lag, up
to 0.85 s, and subtracts it from P4's times, so those are coarse. P3 gets no allowance. To test the
checker, a 4.5 s lease and a stream that continues on the next attempt were planted: it reported 1 and 7
violations.

Release 0.3 added these runs. In each, the recorder also makes 25 revisits a second to finished requests
of every age (fetch, replay, idempotent repeat, delete), deletes several IDs of one pack at once around
the time of sealing, and exports usage throughout. At the end it reads the store's keys itself, to confirm
that packs exist and that no live value has erased text.

| Run | What happens | At 9ea1023 |
|---|---|---|
| Packs | Part of every run that packs | 26,526 calls for packed IDs, among them 799 deletes and 701 repeats |
| Rejoin | A disk is emptied or rolled back while another replica is a learner; all followers of 3 or 5 lose their disks | 14 disks lost beside a learner; 18 empty starts |
| Rolling upgrade | A cluster of commit d8246fc is upgraded under faults and power cuts, with prompts of up to 20 KB. The 15 minutes before packing are skipped by backdating their key | 4,696 requests |
| Cold upgrade | That release is killed under load, and this one opens its etcd or SQLite data | 2,498 requests |
| Retention | 25 s, with router and replica faults | 4,882 expired replies, none early |
| Ignored cancels | Every engine ignores cancels during power cuts | 6 suspended, none ran again; last excess work at 2.46 s |

An erase that skips packs and an expiry 5 s early were planted: the checker reported 88 and 123 violations.
Four runs shared seven cores, and the recorder lagged by up to 1.17 s. No run emulates links, partitions the
network or offers enough load to saturate a router.

One rule of the checker was corrected after it failed. It reported a late first token for a request whose
home the recorder had failed just after the submission. Moved work has another deadline, so such a
request is now exempt. A move without an injected fault is still a violation.

The whole check was repeated at commit ed463f8 with another seed, and passed with 17,844 requests. Its fault
run passed again after the last fix, at commit 6d4e0f9, with 3,960.

Release 0.4 added these runs. A TCP proxy delays the journal or the links, a third of the ordinary requests set
their own deadline, and every key that was only ever refused is sent again at the end.

| Run | What happens | At 63e29b1 |
|---|---|---|
| Slow journal | Round trips of 0.1 to 3 s, a bandwidth limit, floods of reads, and replicas that pause for 0.2 to 1.3 s, 22 times. Then router, replica and power faults on top | 2,807 requests. 111 got 503 after an engine start, and 42 refused keys ran once on a retry |
| Slow links | Every link jumps to 200 to 900 ms, once with a burst | 1,021 requests. The slowest busy reply took 0.89 s at the client |
| Restarts | 36 homes. Two rolling restarts, and three routers killed in turn | 1,468 requests. No attempt was regenerated, and the slowest adoption took 2.82 s |
| Bursts | Router pauses of 0.17 to 0.6 s, then bursts of 48, 86 and 96 on 96 idle slots | 2 of 326 refused |
| Mixed versions | Homes of 0.3.0 with new routers, the reverse, and a rolling upgrade, each under faults | 7,278 requests |
| Cold upgrade | 0.3.0 is killed under load after it has packed, and this release opens its etcd or SQLite data | 3,917 requests |

A client's deadline that stretches, and a timed-out create that is never settled, were planted: the checker
reported 7 and 44 violations. One new rule was corrected after it failed: it blamed a slow recovery for two
503s that overlapped the next injected fault.

Two or three clusters shared six or eight cores, and the recorder lagged by up to 1.66 s. It subtracts that
lag, so **these runs cannot confirm P4's 800 ms**. Without the subtraction, the slowest busy reply took
2.44 s. With the cores to itself, at commit af29907, the slowest of 490 took 0.29 s. No run loses packets,
partitions the network, has a second metro, or has enough homes to saturate the handshakes.

At 030129c, the general fault run, the slow journal and the cold upgrade on SQLite passed. The restarts
run reported one regeneration, wrongly. That request was committed as its router stopped, before its grant, and
ran once, as attempt 2. The rule also counts a 409 for a later replay, and was left as it is.

## The check of release 0.5

Another model wrote a new recorder and checker. Each run has its own network namespace, where nftables partitions
routers and replicas and drops packets. There are three tenants. Each run ends with a fetch of every ID, a restart with
one bad disk, a second fetch, and a comparison with the usage export.

| Runs | What happens | At 742531c |
|---|---|---|
| Mixed: 3 and 5 replicas, two metros, 25 s of retention | Faults of homes, routers and replicas at once, and bursts of 150 | 3,093 expired replies, none early |
| Homes | Eight kinds of fault. 30% of the engines ignore cancels | Last excess work 2.68 s after its cut |
| Routers | Each is drained, interrupted, killed, paused and partitioned. Another run stops routers 24 times | None regenerated. The slowest resume after a kill took 2.58 s |
| Disks, nine runs | All followers' disks are bad; a disk is copied or lost during a rejoin; a lagging minority is paused; no router has a watermark; logs have snapshots and several segments | All replicas voted again within 17 s |
| Slow | Round trips of up to 3 s to the journal and 0.9 s to homes, or 0.3 s with 3% loss | The slowest busy reply took 0.82 s at the client |
| Stalls | All routers pause for 0.17 to 6 s, or get 1% of the time. One pauses during its commits | **[Two findings](#findings-that-release-05-left-open)** |
| Bursts, overload | Twelve bursts of 96 on 96 slots. One tenant offers about 3x to 24 homes | 0 of 1,152 refused. The other tenants lost 0 of 705 |
| Upgrades | From 0.4.0: rolling, with 3 and 5 replicas and faults at each mixed stage; cold, on etcd and SQLite | 9,230 requests. One refused request was billed |
| Interface | Bad input, the official SDK, pipelining | 24 of 24 |

Five bugs were planted together, and each was reported: a 4.5 s lease (120 violations), a stream that continues on the
next attempt (25), a 404 for some stored IDs (117), a delete that erases nothing (49), and keys that differ by router (43).

Two to six clusters shared 5 or 9 cores. The recorder lagged by up to 0.97 s and subtracts its lag, so **the mixed runs
cannot confirm P4's 800 ms**: one burst had 29 busy replies of up to 1.02 s, during about 0.8 s of lag. No run has more than
24 homes, fills a disk or drops unsynced writes. Three runs failed to reproduce release 0.4.0's loss of writes beside a
paused replica, so they are no evidence for its fix. The project's own test fails without that fix.

Two runs were repeated with the same seed, after bugs of the recorder: one crashed on a directory that it had already
deleted, and one injected too few faults. Both versions count in the totals. Five rules changed after they failed:

| The rule reported | Why it changed |
|---|---|
| A billed request that got 503 with its ID | A refusal has no ID. Without a key, such a reply must now have `x-should-retry: false` |
| `attempts_exhausted` | P1 allows it. Each of the five attempts must have met an injected fault |
| A late start of a keyed request, with a slow journal | P4 allows it, since the grant follows the commit. It must start within 0.25 s of its acknowledgement |
| A billed request with a key that got only `journal_unavailable` | It is by design, and now documented. 66 did |
| A repeat that says `in_progress`, in an upgrade | Counted separately for a router of 0.4.0, and still a violation for a new one |

## The check of release 0.6

Another model reviewed that recorder and checker, kept every run, and made release 0.5.0 the old one. Four gaps were closed:

| Gap | Now |
|---|---|
| The recorder's lag was subtracted from P4's times | They are the kernel's times of the request and the reply (`TCP_INFO`), with nothing subtracted. The recorders have their own core, and mixed faults, rolling upgrades, bursts and the overload run alone on four cores |
| Only a fetch identified a refused request, and a fetch now bills it | A watch on the journal lists every committed ID. Usage is exported before any such fetch, and each ID must get one record |
| A late start was excused if the pause began after the request was sent, or if its key was repeated later | Both are judged. A start is late from 0.25 s after the deadline |
| Nothing compared the replicas, or the retry headers of a 503 | Each run on etcd ends by comparing all replicas' keys and versions. Every refusal must be retryable |

These runs try to break the [two fixes](refusals.md). Their requests are streaming, blocking or background, and half have a key. Each client then
stays silent, or returns through several routers at once to repeat, fetch, replay, cancel or delete: during the fault, at the sealing or at the expiry.

| Run | What happens | Release 0.5.0 | At 29c19d4 |
|---|---|---|---|
| Commits | With commits in flight, a router is paused, killed, stopped, cut off from the journal in either direction, or restarted during an outage | 35 refusals and 11 unanswered calls billed | 0 |
| Expiry | The same, with 8 s of retention | 26 and 45 | 0 |
| Commits in an upgrade | The same, at each stage of a rolling upgrade and after a rollback | | Only the limits below |
| Steps, on SQLite | A wrapper blocks the router for 0.5 to 3.5 s before or after a grant, or before, during or after a commit. Another process holds the write lock | 18 late starts, 8 billed | 0 |
| Steps, with one router | 6.5 s, which closes its links but not its session | 2 late starts | 0 |
| Steps, with a slow journal | About 1 s, and a round trip of 0.36 s | 14 late starts | 0 |
| Backlog | Bursts wait in their sockets for 0.3 to 0.65 s | | 0 of 180 moved |

Three runs were repeated on both releases: two seeds alternately with commit ecff9e1, and one with 29c19d4. Late refusals include those of repeats.

| Stalls | Release | Offered | Accepted | Late starts | Late refusals |
|---|---|---|---|---|---|
| All routers run for 2 ms in every 222 | 0.5.0 | 1,664 | 1,241 | 2, 0, 3 | 462 |
| | 0.6.0 | 1,718 | 1,328 | 0 | 479 |
| Eight duty cycles, and 16 stalls inside bursts | 0.5.0 | 5,641 | 3,370 | 44, 116, 71 | 2,833 |
| | 0.6.0 | 5,511 | 3,373 | 0 | 2,896 |
| 75 stalls at exact steps, on etcd | 0.5.0 | 1,886 | 1,454 | 25, 28, 29 | 302 |
| | 0.6.0 | 1,955 | 1,438 | 0 | 405 |

**P4's 800 ms.** Of 9,277 refusals by routers that were neither paused nor cut off, the slowest took 836 ms. The rule allows 850, because
it also counts the wait in the socket, which the promise does not. The mixed runs and rolling upgrades had 1,970, and 33 of them took over 800 ms,
all in one burst beside two frozen homes. With three clusters on the same four cores, at commit 9786827, **63 took up to 1.02 s**.
The run with 60 of them was repeated alone with the same seed, and its slowest took 0.31 s. A router's wait for a core has been recorded since.

The last work above a budget was seen 2.52 s after its cut. The slowest resume after a kill took 3.46 s, and 3.97 s at commit 9786827, both on shared cores.
No run has more than 24 homes, fills a disk, drops unsynced writes or aims at a rolled-back vote.

The five earlier bugs were planted again, and each was reported. So were a fetch that bills nothing (37 wrong records), and an
expiry that omits or repeats the record (49 and 20). Three rules changed after they failed, one changed beforehand, and the recorder had a bug:

| Reported | Why it changed |
|---|---|
| A regeneration after the only router was paused for 6.5 s | An outage of several routers was already exempt. That of the only one now is too |
| A billed non-streaming call that got no reply | Counted separately if the outcome was committed before the connection broke |
| A received completion with the status `never_fetched` | Counted separately if only routers of 0.5.0 served it |
| Nothing yet: a request that got only `router_stalled` reached an engine | An adopter may run it. It must still be unbilled, and a 429 must still start and store nothing |
| A cancellation that nobody had asked for | The HTTP library had silently repeated a delete, and reported only the refused second connection |

### Limits that remain

- A router that is paused or starved refuses late. With six busy loops for each core, the slowest refusal took 1.43 s, and the late ones
  spent about 85% of their time waiting for a core. No request started late, against 66 with release 0.5.0.
- A non-streaming call is billed once its outcome commits, even if its router dies before the reply: 4 were.
- During an upgrade, a router of 0.5.0 bills as before (25 unacknowledged requests), and serves a deferred completion without billing it (12).
- A request with a key starts after its commit, so a slow journal can make it late: 2 were.
- A request with a key can run after a `router_stalled`, if another router has adopted it: 2 did, unbilled.
- A repeat of a key bills the request even if that repeat gets no 200. It happened once, at commit fdb37d1.

## Findings in release 0.6

All were reproduced, and are fixed.

| Finding | Cause | Fix |
|---|---|---|
| **P4:** after a stall of 6.5 s, an accepted request started 5.7 s late | The node had closed the link, so no rejection arrived, and the request moved | After a stall, any loss of the first attempt is a refusal |
| **P4:** 8 of 9 keyed requests started up to 0.8 s late, after a stall and a slow commit | The stall was forgotten after 0.3 s, so the journal was blamed | Any stall since the submission counts |
| 322 replies of 503 had no `retry-after-ms`, as in release 0.5.0 | A router without the registry refused during authentication | That path adds the delay |
| **P4, new at 630bb03:** 108 of 180 accepted requests moved, after stalls of up to 0.65 s | A burst's reservation asked for less than the deadline, and the grant's limit counted from there. Nodes rejected timely grants | The limit allows for the difference |

## Findings in release 0.5

The first four were open, and were reproduced on release 0.4.0.

| Finding | Cause | Fix |
|---|---|---|
| Five replicas stayed down after three empty disks and an old one | An empty etcd takes its member ID from the peer with the lowest URL. Seven rounds in random order recovered, and the first with the old disk at that URL stalled | A bad disk first copies a complete log |
| 10 of 1,152 requests were refused in bursts that fit | The search ended before it found the last slots | A wider search after a burst |
| 16 and 43 default deadlines of up to 1.3 s on loopback | A series of short stalls counted as a slow link. Single pauses did not | The router's lag is subtracted |
| 123 keyed busy replies took 0.9 s, and a `router_stalled` 1.55 s | The key's lookup followed the search, and for a 503 had no timeout | It overlaps the search |
| **P4:** a background request with a deadline of 900 ms started 2 s after it was sent, after a pause | The stall was compared with the default of 10 s | It is compared with the request's own deadline |
| A repeated background request said `in_progress` after `completed` | The repeat discarded the outcome | It returns the current state |
| **New, at a100332:** five replicas stayed down, although all had the last write | An extended log kept its old commit index, so its membership was 23 changes old. Other replicas took removed IDs from it | It takes the source's commit index, and sources rotate |
| At a100332, a group of both releases stayed down after four empty disks | Probably two etcd processes without a log waited for each other's version | The supervisor writes the empty log. Five later rolling upgrades passed |
| By reading: a pipelined request could get `router_stalled` from an idle router | Its wait for the previous response counted as a stall | The wait counts only while the router lags |

## Findings in release 0.4

| Finding | Cause | Fix |
|---|---|---|
| **P4:** after all routers were paused for 6 s, 66 of 100 requests that had waited for over 1.5 s were accepted, up to 6.7 s after they were sent. Records of release 0.3 have 2 of 120 | The router forgot its stall after one timer tick, before it had read the backlog. The checker had no rule for it, and a stretched deadline led to it | A stall is remembered for six ticks. 0 of 54 at 030129c, and it is now a rule |
| By reading: with a slow journal, a busy reply to a request with a key could take 2 s | The key's lookup waited in the commit queue | The lookup ends at 800 ms, or after 0.1 s if that is later, with 503 |
| By reading: 2,000 waiting readers would each sleep for 5 s, whatever their `wait` | The retry delay had no limit | At most 0.8 s before jitter, and never beyond `wait` |
| By reading: garbage collection could be postponed for a minute or more | It waited for a whole paced pass over the heap's pages | Separate tasks |
| With a slow journal, accepted requests got their first token up to 2.8 s after the deadline | The stream waits for the commit | P4 says so |

## Findings in release 0.3

| Finding | Cause | Fix |
|---|---|---|
| **P1:** in a rolling upgrade, the last old router answered 404 for acknowledged IDs, 7 times in two runs | It was paused for 6 s and lost its session. The others packed at once, and it resumed by itself | Packing waits for 15 minutes after the last old session. A longer absence is a documented limit |
| The journal stayed down after a disk was lost beside a running learner, in two runs | The empty voter took the membership from the learner, which had replayed part of the log, and etcd refused to start. The project's test killed the learner too | A learner stops after 3 s without a leader |
| Five replicas stayed down with one complete log and four old disks | Two disks had removed member IDs and the most advanced logs, so the real voters waited for them | A removed member's log is not waited for |
| By reading: an empty voter could start beside two intact logs | A supervisor of release 0.2 reports no member ID, so its voter counted as lost | Such a report prevents an empty start |
| By reading: the project's checker could no longer see a late refusal | A stalled router answered 503 `not_ready` instead of 429, and only 429 was timed | The code is `router_stalled`, and is timed like a busy reply |

The review of the empty start found no way to lose an acknowledged write or to elect two leaders in one
term. It needs a reachable log with the routers' last write, and only as many voters start empty as a
majority lacks. That majority therefore includes every intact voter, and with it every vote and entry that
survives. This is an argument and a test, not a proof.

The review also found that a second search over gray links weakened P4. It was
[removed](faults.md#every-link-gray).

## Findings in release 0.2

Three runs on etcd and one on SQLite sent 9,735 requests in 48,691 calls. None lost an outcome, spliced
a stream or billed twice. The last work above a budget was seen 2.42 s after its cut.

| Finding | Cause | Fix |
|---|---|---|
| **P4:** in a burst, an acknowledged request started 1 s after its deadline. With the cluster on two contended cores, 23 of 26 accepted requests had to move, and in another burst a first token took 4.2 s | A lagging router granted after the 0.3 s hold had expired. Another request had the slot, so this one queued as moved work | The hold is 1 s, longer than any search. 9 of 14 bursts had moved requests before, and none of 14 after. The simulator's 100-home reference at 2x is unchanged (99.91% and 99.72%, seeds 1 and 2), since losing pulls are released explicitly |
| After all routers were paused for 6 s, one answered `fleet_busy` on an idle fleet for 2.5 s | Nobody had ended its session, so it took its closed links for load | A pause starts the same 2 s of `not_ready` as a new session |
| Each peer that closed during the TLS handshake caused 55 log lines that were not JSON | aiofastnet reports an exception class, which the formatter cannot print | The loop's exception handler drops that report |
| The docs said that accepted work is never queued, and that every log line is JSON | A rejected grant is a move, and etcd has its own format | The docs say so |

Considered for the first finding, and not built: replying busy when a rejection arrives before the
acknowledgement. On real links it usually arrives later, and a power cut would cause busy replies on an
idle fleet.

## Findings that release 0.5 left open

Release 0.6 [fixed](refusals.md) the first two.

- **A request without a key can get 503 `journal_unavailable` with `x-should-retry: true`, and still run and be billed.**
  Its router was paused during the commit and lost its session, and the adopter cannot know that nobody acknowledged the
  record. A targeted run had 6 of 12, and release 0.4.0 had 8 of 12. It also happened once by chance.
- **A starved router can start a request late**, if a stall falls between its last check and the grant. With 2 ms of each
  222 ms, 1 to 10 of about 500 accepted requests did, by up to 2.8 s. Release 0.4.0 had 16 and 26.
- Release 0.4's empty `Error in sys.excepthook` did not appear in 24 stops under load, on either release. A probable cause was
  removed, but the fix is unconfirmed. uvloop's warning about a closed TLS connection is filtered.

## Tests that were changed after a failure

Where a test looked too weak, the code under test was broken on purpose.

| Test | Verdict | Now |
|---|---|---|
| A gray home gets no work | Passed with gray detection disabled, because slow pulls lose anyway | Also requires no pulls while gray, and work before and after, on three seeds |
| A router that wakes changes nothing | Passed with the outcome's conditions removed, because the old owner never wrote | Requires a refused write, and no cancel at the node |
| The steps of a request | Weaker: an order had become a set | Ordered again, except the grant and the commit, which are concurrent |
| Completion without regeneration | Allowed a second run under a resubmission at any step | Allows it only before the acknowledgement, with one run for each record |
| Follow-up turns reach their cache | The simultaneous case was removed | It is back: a miss needs a competing reservation on that GPU |
| Random faults | 24 seeds instead of 30 | 30 |
| The frozen home, the planted revival bug, the hostile node's SSE text and flood | As strict | Unchanged |
| The checker's later changes | As strict for Hearthline. Plain proxies are exempt from the slot count, since they queue at the engine | Unchanged |

Every test of commit d8246fc that release 0.3 changed was compared with its original.

| Test | Verdict | Now |
|---|---|---|
| Overload control: seeds, the refused share, two tenants' rates and a warm-up | Weaker, and needlessly: the original values passed | Restored |
| Overload control: goodput of 95% | Weaker: lowered to 90%. One seed gives 93.6% | 95% when prefill limits the fleet. **93%** when slots do, the cost of the headroom |
| A home that calls requests invalid | Weaker by design: penalized at the third change of tenant, not the first | Unchanged, and documented |
| Forced recovery during a rejoin | Replaced by automatic recovery, which dropped the only assertion of `has every acknowledged write` | Asserted in another test |
| The watchdog, shared compaction and a full store | As strict or stricter | Unchanged |

The tests of release 0.3.0 that release 0.4 changed were compared in the same way, at commit d8f0655, as were its new ones for overload.

| Test | Verdict | Now |
|---|---|---|
| Fair shares in the onset of an overload | New, and failing from the start, with 97.5% against 99%. It is a regression: two of seeds 1 to 6 miss, and none did before commit f57396c | A strict expected failure with the same limit and seed. The miss is documented |
| A write by an ended session is found | Scripted instead of random, and also run without the bug. It no longer shows that random faults reach that state | Unchanged |
| Headroom for another metro; a home that calls requests invalid | They follow changes of design | Unchanged |
| Late refusals, gray homes, stale reports and follow-up turns | Stricter | Unchanged |

The tests of release 0.4.0 that release 0.5 changed were compared up to commit 8f74852. None is weaker, and the project's
checker and scenarios are unchanged. The source was broken in ten ways, and the tests caught nine.

| Test | Verdict | Now |
|---|---|---|
| A learner is promoted only at the leader's index | Missing: all 203 journal tests passed without that condition | Added |
| Fair shares in the onset of an overload | No longer an expected failure, with the same limit and seed. On 16 new seeds at 3ff9252, one kept only 98.2%, and release 0.4.0 missed two. The onset's goodput was about 4% lower | Unchanged |
| A slow lookup of a key; a home that calls requests invalid; one of two killed replicas returns | Stricter | Unchanged |
| Admission, trailing fields, a remembered stall, full disks, the wait for a learner | They follow changed signatures and files | Unchanged |
| Huge pages keep the heap's content | Deleted with its feature | |

The tests and harnesses that release 0.6 changed were compared up to commit 29c19d4. None is weaker, and the project's checker
and scenarios are unchanged. The source was broken in ten ways, and the tests of the changed code caught nine.

| Test | Verdict | Now |
|---|---|---|
| Two queries bill a deferred completion once | Too weak: it passed without the compare-and-swap | A test was added, and fails without it |
| Overload control: goodput when slots limit the fleet | Stricter: 95% again, instead of 93% | Unchanged |
| The simulator's audit | It accepts deferred usage and a released key, and has two new rules for billing | Unchanged |
| Supervisors with watermarks; the random faults of replicas | Stricter: no stale log may start, and one excuse for a wait is gone | Unchanged |
| Three tests of the recovery without a copy | Deleted with their feature | |
| A gray event's return time | It omits homes whose links never heal, so its figures are not comparable with earlier ones | Unchanged |
| A benchmark with more routers than cores | etcd gets its own cores, and packets can only be later. No limit or workload changed | Unchanged |

## The repeat after release 0.7's last fixes

At f27177b, with seed 8 and a machine for each scenario, 25 of the 27 scenarios passed. Neither of the other two was run again.

| Scenario | Result | Cause |
|---|---|---|
| `crashes` | Failed: one request was at three crashes, and the rule allows two | The second kill landed during another request's prefill, which took the blame. promises.md allows five attempts then. The rule does not know that exception, and is unchanged |
| `forwarding-random` | Inconclusive: one refusal was 0.09 s late | A process had waited 0.29 s for a core |

A second reading of the checker's own fixes found a loss of data in one of them. A router whose etcd endpoints had all been renamed discarded its histories, but still
counted as a witness. With a rolled-back disk, real replicas then lost 144 acknowledged writes. The journal's authority now identifies it too.
A router still starts afresh if its endpoints and that authority change together, or if it has no TLS.

## The scenarios on S3

The `s3-*` scenarios take 6 to 8 minutes. They use SeaweedFS behind proxies that add 20 to 150 ms, 503s and lost replies. They kill or pause a router before and after each write of the
archive, delete requests during those writes, and lose every disk. Then they fetch every outcome from the archive, and search the bucket for erased text.
