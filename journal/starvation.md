# Routers and journals that are short of CPU time

## Problem

Three full-size runs on oversubscribed cores collapsed. One refused 11,465 requests in its last 31 s.
In another the journal was reported unavailable every 3 s, until 7 s after the overload had ended.
A machine that is slow for a while should cost refusals for that while, and nothing afterwards.

## Method

The metro of `scenarios/quarter/router-faults.toml` without its events, at 1.5x (113 requests/s), on 8
cores of a shared VM. The three routers were pinned to one core and the three replicas to another, which
each group nearly fills. Busy loops then ran on those cores for 20 s. A temporary probe logged each router's
transactions, tries, bytes and loop lag. `docs/promises.md` of release 0.6.0 (commit 6a48a01) has the alternating runs.

## What sustained the collapse

With 5 busy loops on each core, etcd had a third of its CPU time, but 6% of the requests completed.
The routers sent it up to 1.5 MB/s, against 0.6 MB/s when it was healthy.

| Feedback | Change |
|---|---|
| The timeout of a try was capped at 500 ms. So a slow cluster got further copies of each batch, and the next batch too | Above the cap it follows the latency: one copy of one batch. Heartbeats keep the cap, and find a new leader for the rest |
| A creation that timed out in the router's own queue was sent again with its prompt, only to be failed by a second write | It can never commit, so it is dropped. One that was sent is still settled |
| Heartbeats waited behind that backlog. The journal counted as down, the backlog paused, and all of it returned with the next heartbeat | Heartbeats have their own queue |
| Admission went on while outcomes waited for seconds | `CommitLag` times every write of a record, with its retries. It sheds from 250 ms, and gives 503 from 1 s |
| A try that lost cancelled its dial, so handshakes with a slow member were wasted | The dial outlives the try |
| A late tick sent no pings. After 5 s the homes closed their links, and redialled a router that had no time for handshakes | Late ticks still ping, and still judge nobody |
| Each reader of an orphaned request read the journal every 150 ms | The delay grows with their number, up to 0.8 s. Found by reading, and not measured |

Single runs with seed 1, in the order of the changes. The first five rows above were tried only together.

| Router | Completed, of about 2,240 | Engine starts per request | Recovered after |
|---|---|---|---|
| Release 0.3.0 | 139 | 1.28 | 3 s |
| Shedding by the delay of creations that succeed (commit 86b3e33) | 234 | 1.72 | 9 s |
| The changes to the journal client and to admission | 1,054 | 1.005 | 1 s |

The second row failed because no creation succeeds in the collapse, so it saw no delay. Its engine starts
are over a run of 36 s, as are the third row's, and the first row's over 45 s.

| With 14 busy loops beside the routers only | Fewest links of 100 | Longest loop lag | P4 `no_reply` | Recovered after |
|---|---|---|---|---|
| Without pings on late ticks | 42 | 5.1 s | 1,240 | 5 s |
| With them, and paced handshakes | 100 | 1.3 s | 125 | 2 s |

**Wrong guess:** that a lost session, and the adoptions after it, drive the collapse. In these runs no session ended while
all routers or the journal were starved, because a watcher does not count the time in which it is slow itself.
One starved router does lose its session, and the others took over about 130 requests within 2 s.

## What remains

- A batch that takes over 1 s is given up although it commits, and its writes are then repeated. In one run of
  three, that held completions at zero for 8 s of the starvation. A longer timeout for a cluster that still
  answers heartbeats is the next thing to try. It needs a separate timer for the refusal of a new request.
- A refusal costs a router about 0.6 ms. At 7% of a core, refusals and their retries fill it, and take over 1 s.
- A starved router now answers 503 instead of nothing. The test client avoids only routers that do not answer,
  so it keeps using this one, and fewer requests are on time. A load balancer that checks `/readyz` was not tried.

## Handshakes at a restart

A handshake costs a router 4 to 7 ms on this VM with OpenSSL 3.0. Part of that is disk work:
aiofastnet 1.2.0 decodes the peer's certificate through a temporary file. The cost was not reduced.

| Links accepted in each iteration | Longest loop lag, 560 links at once | 400 homes redial 5 restarted routers, on 8 saturated cores |
|---|---|---|
| All | 1,969 to 2,480 ms | Linked after 5 or 6 s. Refusals took up to 6.2 s, and the new routers lost sessions |
| 2 | Not measured | Linked after 11 s at 60 requests/s, and not recovered 14 s after the restart |
| 4 | 29 and 30 ms | Not run |
| **8** | 61 to 65 ms | Linked after 7 or 8 s, and every request on time after 9 s. No new session was lost |

With 2, routers also served requests with a part of their fleet, and adopted requests whose homes had yet to link,
which regenerated 8 streams. So a router's start now lasts while links keep arriving, and in it the router claims
only orphans whose home has linked. When all routers restart, those refusals are a loss: 278 failed requests with
a limit of 8 s, 233 with the chosen 5 s, and 74 for release 0.3.0, which served them late.

The listener also closes a connection whose peer gave up in the backlog, without a handshake.

### With 1,200 links

Both limits failed at the size of a metro with two neighbours. One router, 1,200 emulated homes and 60 requests/s from the moment of readiness, one run each:

| | Ready after | Linked after | Clean until 3 s after that |
|---|---|---|---|
| 8 in each iteration, ready after 5 s at most | 6.1 s | 11.6 s | 44.6% |
| One in each iteration and one more for each 20 ms of it; unready while further homes arrive | 9.2 s | 9.2 s | 100% |

A fixed share of the core was not built: on an idle router it only delays homes, whose dials time out after 5 s. A fixed single handshake would
starve them on a saturated one. A redial does not prolong the start, or one home could hold it for the whole 30 s.
Three quarters of a handshake's 5 ms are in OpenSSL 3.0's libcrypto, and a tenth in the interpreter.
The cost is that a metro whose routers all restart refuses requests until they are linked.

## uvloop's `Fatal error on SSL protocol`

It was logged when a try cancelled its dial just as the handshake ended: uvloop closes the TCP transport, and
a callback that is already scheduled then writes to it. Cancelling a dial in each iteration of a slow loop
reproduced it. Starved runs had 3 to 8 of these errors, and have none since dials outlive tries. A dial that
reaches its own timeout at that instant can still log one. It loses nothing. With uvloop 0.24.0, cancelling a dial in each
iteration of its handshake no longer reproduces it.

`SSL connection is closed` is another message. After a peer's FIN, uvloop warns of writes for one iteration in which
`is_closing` is still false, so no caller can avoid them. `process.py` filters it.

## Transports left open at exit

aiofastnet warns from the destructor of an open transport, which is the suspected source of an empty `Error in sys.excepthook`
at exit. That line did not appear in 18 stops during six kinds of connection churn. They did show that an idle TLS client
of the API kept its transport open, waiting for a `close_notify`. A router now aborts whatever its HTTP servers leave open.

## Pauses of the router's own making

| Source | Measured | Change |
|---|---|---|
| Huge pages | 13 to 80 ms every 4 s under load, and 260 ms at the start. One new page takes 1 to 14 ms, and a thread does not help, because it shares the core | One page at a time, for at most 1% of the time. Later [removed](io-stack.md#busy-replies-near-saturation) |
| Garbage collection | No run here triggered one. Forced ones took 19 to 82 ms of CPU time for 27,000 to 68,000 objects | The cycles below were removed |
| Packing 250 outcomes of 1 KB, and encoding the transaction | 3 ms | None |

At that rate, a collection at the threshold of 200,000 objects would take about 0.25 s. Python 3.11 cannot divide
it, so it was made rarer. Each refused dial to etcd left 16 objects, among them the batch with its prompts. Each
closed link and each failed handshake kept its TLS buffers. After `quarter/journal-3.toml` a router now has about
260 unreachable objects; the failed dials of one bootstrap used to leave about 4,000.

## Results of release 0.4

The `quarter/` metro ran at 113 requests/s on 8 cores, with its routers pinned to one core and its
replicas to another. Busy loops shared those cores for 20 s, in which about 2,270 requests arrived. Release 0.3.0 alternated
with commit 370b27d (seeds 2 to 4, first case) or d9d4dfd (seed 2). Recovery ends with the last second that had over three late or refused requests.

| Starved | Release | Completed | On time | Refusal p50 | P4 violations | Recovered after |
|---|---|---|---|---|---|---|
| Routers and journal, to about a third of their CPU time | 0.3.0 | 602, 396, 211 | 85, 36, 21 | 0.64, 0.36, 0.41 s | 186, 41, 226 | 1, 2, 2 s |
| | Now | 654, 733, 901 | 246, 83, 133 | 0.18, 0.22, 0.24 s | **2, 18, 16** | 1, 1, 0 s |
| All routers, to 6% of a core each | 0.3.0 | 277 | 50 | 3.8 s | 1,930 | 6 s |
| | Now | 329 | 37 | **1.2 s** | **564** | 4 s |
| One router, to 5% of a core | 0.3.0 | 2,265 | 1,994 | 3.8 s | 250 | 2 s |
| | Now | 2,233 | **1,742** | **1.0 s** | **73** | 0 s |

Every accepted request completed, and no stream restarted. [refusals.md](refusals.md) ended the late starts.
