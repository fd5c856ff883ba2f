# The router's I/O stack and its CPU

## Problem

A router should cost half of what sglang-router does, and carry 300 requests/s on one core, in Python.
It does neither. [docs/results.md](../docs/results.md#what-a-router-costs) has the current figures, and `docs/router-cost.md` at commit 6a48a01 the roofline.

## Why this stack

Before the router existed, prototypes that only relayed tokens were timed on one core with 500 streams.
These are their medians, in µs for each token. Differences under 15% were noise.

| Question | Options | Choice |
|---|---|---|
| HTTP server | A C relay 18; a hand-written server 26; aiohttp with direct writes 28; aiohttp with a queue, uvicorn or granian 42-44 | aiohttp with direct writes: nearly as cheap as our own server, which we would have to maintain |
| Link, with TLS | Length-prefixed msgpack 37; picows 42; aiohttp's WebSocket 50 | msgpack frames |
| Tokens in a frame | One 34; two 21; four 14 | Coalesce at the node, since the cost is for each frame |
| Garbage collection | Pauses of 50 ms by default and with `gc.freeze()`; none in steady state with a threshold of 50,000 | The high threshold |

The best prototype carried 360 requests/s. It had no placement, journal or authentication, and it ran
without 1,300 other processes on its machine.

## Method

The machine's speed drifted more between runs than most changes gain. So each of the reference metro's
five routers ran a different variant in the same 24 s run, on its own core, and the assignment rotated
over three runs. The same code still varied by about 5% between cores. This needed a temporary patch of
the launcher, and only the variants marked as kept were committed.

| Variant | ms per request | Result |
|---|---|---|
| uvloop's transports (commit 91e33f4) | 8.75, 8.03, 8.23 | |
| A `BufferedProtocol` for links | 8.28, 8.03, 8.46 | No gain |
| aiofastnet for links | 7.93, 7.76, 8.04 | **Kept**: 5% |
| aiofastnet for every socket | 7.71, 8.32, 7.96 | No further gain. The API uses it because it shares the links' listener |
| The same, with four calls of a frame's path inlined | 7.85, 7.57, 8.62 | No gain, and it duplicated logic |

| Variant, in three other runs | ms per request | Wake-ups | Result |
|---|---|---|---|
| aiofastnet for every socket | 8.03, 7.78, 7.69 | 20 | |
| Pings every 2 s instead of 1 s | 7.24, 7.46, 8.19 | 19 | Within the noise, and gray links would be found later |
| `malloc` on transparent huge pages | 7.33, 7.73, 7.49 | 21 | 4%, for three times the memory |
| Poll the sockets at most every 1 ms | 7.27, 8.29, 7.56 | 13 | No gain |
| Poll at most every 4 ms | 6.52, 6.76, 6.94 | 4 | 14%, but it delays first tokens, and later ones beyond 50 ms |

One more change was kept. msgspec analysed a type on each call that validated a chunk, and each text
event failed an `isinstance` test against a struct, which is slow. In a loop, a request's validation
went from 19-22 µs to 7-10 µs, too little to see in a cluster. With both kept changes, six routers took
7.33-8.16 ms (mean 7.68) beside six without them at 7.75-9.03 ms (mean 8.20).

The journal client's savings are in [store.md](store.md), and the agent's in
[node-agent.md](node-agent.md).

## Wrong guesses

- **Wake-ups dominate.** They did in the agent. But a router already handles two or three frames in each,
  and removing four fifths of them saved 14%. That bounds two designs, which were therefore not built:
  aligning the nodes' flush timers, and polling only those links slowly that await no first token. The
  second would have to take its 4 ms from the nodes' window, which adds about 8% more frames.
- **The profile has a peak.** The writes to clients are the largest entry, at 14% of py-spy's samples,
  and they are system calls. Placement has 8%, the tick 2%, compression 3%, and pool rebuilds under 1%.
- **Reference cycles feed the collector.** In 4 s at 60 requests/s it found no unreachable object.
- **A prototype's cost carries over.** Without coalescing, a frame costs about 70 µs in the reference
  metro, and cost 34 µs in the prototype. sglang-router rose too, from 6.5 to 11 ms for a request. Cold
  caches on a crowded machine are the likely cause, but the VM has no hardware counters to confirm it.

## What aiofastnet costs

Version 1.2.0 needed four workarounds, which is a high price for 5%:

- Its server calls a method that does not exist when `accept` runs out of descriptors, and so keeps
  polling. We found this by reading it. `protocol/listener.py` accepts the connections instead.
- It reports an exception class for a peer that closes during the handshake. `process.py` filters that.
- It sets `TCP_NODELAY` only on sockets whose `proto` is `IPPROTO_TCP`. Until the listener set it, a router's
  small frames waited for a round trip, from the change to aiofastnet through release 0.3.0.
- An open transport prints an error during interpreter shutdown. The router aborts its transports first.

To return to uvloop's transports, call `loop.connect_accepted_socket` in the listener, and `loop.create_connection` in
`TlsNetwork.dial`, which has used aiofastnet [since release 0.6.0](herding.md).

## Second attempt: the cost is cache misses

A request made 1,300 Python calls and 1,500 calls of built-ins, at about 2.5 µs of interpreter time for
each Python call. `perf annotate` put about a third of the evaluation loop's samples on attribute
loads. A stream is touched once in 55 ms, and by then its objects, its TLS state and its sockets have
probably left the core's cache. So the cost follows the objects and system calls of a path, not its
number of calls.

**Method.** Three routers with 400 links and 60 requests/s each ran different variants in one run, and
swapped cores every 0.5 s. Requests had equal lengths and went round robin. Each router timed itself
over 14 s. Equal code then agrees within about 2%, although whole runs drift by 15% with the host's
other tenants. Compare only within a pair.

| Change | ms per request, before → after | Result |
|---|---|---|
| A frame goes from its attempt straight to the streams, without a buffer copy; slots on its path | 7.72 → 7.36 | **Kept**: 5% |
| The heap on huge pages (`MADV_COLLAPSE`), with 17 KiB TLS buffers | 7.40 → 7.09, 7.14 → 6.93 | 4%, for 9 MB. Kept through release 0.4.0, then [removed](#busy-replies-near-saturation) |
| No timer for a read or write that cannot block; structs for frozen dataclasses | 7.09 → 6.87, 6.93 → 6.84 | **Kept**: 2% |
| The last chunk in one write with the end of the body, and a cheaper prefix index | 6.40 → 6.63, 7.33 → 7.14 | No measurable gain. The first part was kept, because it also saves a resume its second journal read |
| Three reservations in the first round instead of five | 7.61 → 7.14 | 6%. [Placement](placement.md) now adapts the number |
| `Release` waits for the link's next message | 7.61 → 7.25 | 5%, but slots stay held for up to a second. Not kept |
| Journal values uncompressed below 16 KB, aiofastnet for etcd, longer batches | 7.27 → 6.99, 7.79 → 7.32 | 5%. The first two were **reverted**; see below and [store.md](store.md) |
| zstd level -5 | 6.47 → 6.52 | No gain |
| A shared read buffer, and small TLS buffers alone | 7.36 → 7.33, 6.52 → 6.52 | No gain |
| Pings every 2.2 s | 6.47 → 6.45 | No gain |
| Each router prefers a fifth or a third of the homes, so that frames share reads | 6.57 → 6.22 and 6.61, 6.53 → 6.72 and 6.62 | No reliable gain |
| The whole frame path in one function, without validation (an upper bound) | 7.66 → 7.75, 7.37 → 7.30, 6.87 → 6.91 | No gain |
| No aiohttp routing, keep-alive timer or histogram, and cached hashes (an upper bound) | 7.66 → 7.65, 7.37 → 7.29, 6.87 → 6.80 | 1% |
| Collapse pages on the event loop, so that the process has one thread | 6.63 → 6.46, 7.14 → 7.07 | 2%, but one call took about 25 ms |
| Debian's Python 3.11 (built with PGO) instead of pyenv's | 7.39 → 6.97 | 6%. It is the operator's choice |

The two upper bounds ran while the host was stealing CPU time, which delayed the load generator.
Building a pool in one pass takes 0.67 ms instead of 0.92 ms for 500 GPUs, in a loop with warm caches.

**Uncompressed values failed at saturation.** They looked like a free gain at 60 requests/s. With one
router at 300 requests/s, 35-43% of first tokens were on time instead of 72-82%, and one run of three
failed 641 requests. A router has one batch in flight, and larger batches took longer than they took to
fill. In a local repeat, compression alone took `journal_unavailable` from 1,002 requests to none.

## Garbage collection

The threshold of 50,000 did not remove pauses, it postponed them: every router paused for 43-90 ms once
its load had risen. In steady state every live object is in the youngest generation, so that collection
is a full one, at 1-1.5 µs for each object and about 130 objects for each stream. By that rate 1,000
streams pause a router for 0.2 s, which may explain the stall of the first fleet run.

With overload, reclaims, partitions and a new connection for each request, the only large cycle was
a failed reader's exception and its future. It is now broken. So `router/memory.py` collects only when
there are more objects than the peak number of requests explains, and logs the pause. The pause itself
is not bounded, only rare. Frequent young collections would cost about 2% by the same rate, and would
still need a full one for old cycles.

The first version used the current number of requests. It collected whenever load fell, for 125-220 ms
and under 2,000 objects, because idle connections outlive their requests.

## Compressed grants

After an idle period TCP sends ten segments and waits, so a prompt above about 3,400 tokens needs a
second round trip. Those prompts set the p99. Grants from 12 KB up are therefore compressed, if the
node's `Hello` allows it. For prompts of 4,000 tokens the median time from arrival to the engine fell
from 78, 81 and 73 ms to 67, 70 and 63 ms, in three simultaneous pairs of runs with 100 homes. Raising
`initcwnd` would do the same, but needs root on every router. It was not tried.

## Busy replies near saturation

At 3x on `overload.toml` the routers use 0.9 of a core. The sustained busy p99 ranged from 25 to 123 ms, against a goal of 50.

**Where the time went.** A temporary probe split each refusal into the load generator's lag, its connect, the wait
before the router's handler, the handler and the way back. In three runs of release 0.4.0, the wait before the handler was the
largest part of all 167 slowest refusals (2%). No refusal followed a failed search, the handler took about 1 ms at p99,
and the generator's lag was 2 to 7 ms. A sixth of the slowest were on new connections.

A refusal waits for the current iteration of the event loop, is read in the next, and needs two more for aiohttp's
tasks. Each iteration read every readable link. So a backlog of 20 ms, which is common at that load, became 60 ms or more.

**The change.** `protocol/sliced_reader.py` puts the links in an epoll set of their own, and spreads one pass over it across many
iterations. Timers that judge a node or measure lag wait for the end of the pass, as they did when a pass was an iteration. The
links' listener is in the set too, so its limit on handshakes still applies to each pass.

| Sustained busy p99 in ms, alternating runs | Release 0.4.0 | Changed |
|---|---|---|
| Slices alone; an overload of 23 s | 69, 70, 26 | 20, 16, 20 |
| Slices only under lag, and no huge pages; 43 s, so that it includes the sealing of its own outcomes | 44, 42, 49 | 15, 16, 17 |

Goodput was within 1% in each pair, and CPU per request rose by 2 to 5%. In these runs the tenants within their share kept 99.5 to 100%,
against 99.6 to 100%: a router with slices measures a higher lag, and so sheds for lag more often.

For the slice's length, the five routers of one run had different variants, while another process took 12% of their cores.

| Range of ten routers, in six runs | Busy p99, ms | First token p99, ms | Median of the mean lag, ms |
|---|---|---|---|
| No slices | 37 to 174 | 694 to 829 | 2.3 to 9.7 |
| **1 ms** | 16 to 45 | 688 to 786 | 3.8 to 18.5 |
| 3 ms | 29 to 51 | 704 to 780 | 3.1 to 16.1 |

**What each switch costs.** Thirty routers, in six runs of the reference metro at 1x, had a balanced mix of three switches. A
regression of the logarithm of CPU time, with terms for the run and the request count, has standard errors of 0.3 to 0.4 points.

| Switch | CPU | Decision |
|---|---|---|
| `TCP_NODELAY` | -0.7% | Kept. It was wrongly suspected of release 0.4.0's added tenth |
| Slices at all times | +5.1% | So they start only at a mean lag of 1.5 ms. A change of mode takes 4 ms for 400 links |
| Huge pages, paced as in release 0.4.0 | -1.3% | **Removed** in commit af8c180. The heap grows in an overload, and each new page paused a router for up to 25 ms, once for 108 ms on a shared machine |
| Huge pages without pacing | -2.1% | So the pacing does not explain that tenth either |
| Being the first router | +7.8% | See below |

**Wrong guesses.**

- *Sealing makes the first router slow.* Those runs ended before any sealing, and its longest callback takes 3 to 4 ms. The
  benchmark pins that router to the last core, which on this VM takes all disk interrupts, about 170,000 in an overload run, from etcd.
  That is the likely cause. It was not isolated, and the pinning was left as it is.
- *Garbage collection.* No probed interval had one. Forced collections found 92 unreachable objects after the start and
  1,400 requests, and none after 2,500 more, a quarter of them refused. The pause is still unbounded.
- *The profile has a peak in an overload.* It is as flat as at 1x: 38% kernel, 44% interpreter.

**What remains.** Slices reorder work and remove none. With 12% of each router's core taken and the hypervisor withholding 5 of
32 cores as well, the busy p99 was 41 and 66 ms, and only 99.5 and 98.9% of accepted requests met their deadline. Release 0.4.0 had
95 ms and 99.98% with 4 cores withheld. With 14 cores withheld, both had about 950 ms and violated P4. Shedding from a lower lag was not tried.

The whole scenario (commit 742531c, seeds 9301 to 9303) had a sustained busy p99 of 16 to 24 ms, against 28 to 59 ms for release 0.4.0.

The only comparison on `reference.toml` at 2x (commit ea714b5, seeds 8801 to 8803) was invalid for both versions: on a slow VM, the load
generator's p99 lag was 91 to 175 ms. Within 800 ms were 78, 77 and 75%, against 66, 86 and 83% for release 0.4.0, with 8, 290 and 30
violations of P4 against 1, 0 and 39. So a regression on a saturated machine, from slices or from the earlier shedding, is not excluded.

[starvation.md](starvation.md) covers a restarted router's handshakes, and the pauses for huge pages.

## Removing aiofastnet and the sliced reader

Three routers ran one variant each, at 40 requests/s, on a busy machine. The assignment rotated, and the first router, in bold, also maintains the journal.

| Variant | ms per request | Geometric mean |
|---|---|---|
| aiofastnet and slices | **7.79**, 6.69, 5.59 | 6.63 |
| aiofastnet | 6.36, **7.92**, 5.42 | 6.49 |
| uvloop's transports | 6.35, 6.21, **7.30** | 6.60 |

Neither gained anything, so commit 86df766 removed both. Two saturated routers then had a busy p99 of 162 and 167 ms, on a VM that lacked cores;
that case was not run with slices. The accept loop stays: uvloop accepts one connection in each iteration, and has no limit on handshakes.

## Why callbacks gained so little

The request's task went, and a stream has about a third of its former frames. We expected 0.7 of release 0.6.0's CPU, and measured about 0.9.
A stream still runs about 380 distinct functions, because rebuilding requests and replies, limits for each tenant, fingerprints and the cost model took the place of the tasks.
The profile is flat: writes to clients 10%, the cost model 7%, the request's driver 4%. [router-cpu.md](router-cpu.md) continues from here, and reverses the choice of aiohttp.
