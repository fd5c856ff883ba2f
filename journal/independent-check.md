# The independent check

The check was repeated at commit 002edde, after the last fix, with 3,414 requests. It found no violation,
and all contract checks passed.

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
| Testbed | `bench`, `simulate` and `scripts/demo` have the documented flags, files and report |

## Method

`hearthline up --journal etcd` runs 12 homes and 3 routers. The recorder uses only `cluster.json`, the
documented commands, signals, the engines' `/stats` and run logs, plain HTTP and the official SDK. It
offers 16 requests/s for about 3 minutes: both APIs, streaming or not, background, keys sent twice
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

## Findings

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

Still open:

- A router sometimes prints an empty `Error in sys.excepthook` while it exits. Sixteen targeted stops
  did not reproduce it. uvloop also logs an occasional write to a TLS connection that has just closed.
- One burst of 16 requests on 16 free slots got 3 busy replies, on the loaded machine. 44 other bursts
  that fitted the fleet got none. The likely cause is that the burst's own holds outlasted the search's
  130 ms. Load shedding left over from an earlier burst was a wrong guess: it did not reproduce.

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
