# The router's I/O stack and its CPU

## Problem

A router should cost half of what sglang-router does, and carry 300 requests/s on one core, in Python.
It does neither. [docs/router-cost.md](../docs/router-cost.md) has the figures and the roofline.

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

Version 1.2.0 needed three workarounds, which is a high price for 5%:

- Its server calls a method that does not exist when `accept` runs out of descriptors, and so keeps
  polling. We found this by reading it. `protocol/listener.py` accepts the connections instead.
- It reports an exception class for a peer that closes during the handshake. `process.py` filters that.
- An open transport prints an error during interpreter shutdown. `process.py` collects garbage first.

To return to uvloop's transports, call `loop.connect_accepted_socket` in the listener.

## What would reach the goals

Half of sglang-router's cost is 5.6 ms, so about half of the time outside the kernel and OpenSSL would
have to go. No single function offers that. Compiling the request path might, and was not tried. At 300
requests/s a core has 3.3 ms for each, of which the kernel alone takes 1.4-1.6 ms at saturation. Until
then the remedy is more routers, which share nothing but the journal.
