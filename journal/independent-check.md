# The independent check

The whole check last ran at commit 9ea1023, with 18,595 requests in 146,435 calls, and found no violation of
a promise. One of its 300 interface checks failed: see [Open findings](#open-findings). After one more change
to admission, the fault run was repeated at commit f216901 with 3,424 requests, also without a violation.

## Problem

The testbed's load generator and checker were written with the system, and may share its blind spots.
So the promises were checked again from outside, by a model that wrote none of the code, with a recorder
and a checker that import nothing from it. They are kept out of the repository, so that they stay
independent.

## What is promised

| Source | Promise |
|---|---|
| P1 | An acknowledged request has one outcome, through any router and across restarts |
| P2 | A stream is one attempt, without gaps. Replays and fetches are identical. A clean end is committed |
| P3 | A home stays within its slots, and within a lower budget after 3 s, even with a hung agent |
| P4 | A busy reply is prompt and starts no work. Accepted work is not queued past its deadline |
| Moves | Work on a lost home is neither dropped nor duplicated |
| API | One key is one request. A cancel is final, a delete gives 410, and tenants are isolated. Codes, headers and limits are as documented |
| Operations | One usage record for each outcome. Replicas recover from empty and old disks. `up` keeps keys and outcomes and leaves no process. Logs are JSON and hold no prompt |
| Retention | An outcome expires with 410, and never early. Erased text does not return |
| Upgrade | Data of release 0.2 opens whole. Old and new routers, agents and replicas work together |
| Testbed | `bench`, `simulate` and `scripts/demo` have the documented flags, files and report |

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

## Open findings

- A router sometimes prints an empty `Error in sys.excepthook` while it exits. Sixteen targeted stops
  did not reproduce it. uvloop also logs an occasional write to a TLS connection that has just closed.
- At 9ea1023, one burst of 16 requests on 16 slots got 2 busy replies, after 6 and 32 ms. That is too fast
  for a failed search, so the likely cause is shedding left over from a burst of 48. In a targeted run,
  0 of 12 bursts that followed one of 48 lost a request at f216901, and 4 of 12 at d8246fc.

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
