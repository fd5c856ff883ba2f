# The agent's cost per token, and its predictions

## Problem

At twice the reference load, 400 agents on one test machine relay 127,000 tokens/s. Each may use 60 MB.
CPU figures below are from `scripts/node-benchmark` on a 32-core AMD EPYC VM that other jobs kept
busy, so compare them only with each other.

## The HTTP client

Importing aiohttp took the process from 26 to 38 MB, twice for each home, and its client cannot half-close
a connection. The agent uses an asyncio protocol on httptools instead, and has 31 MB.

Decoding a token's event took 9 µs in a loop, yet a token cost over 100 µs in the running agent. The
guess that parsing needed a fast path was wrong: the cost was the wake-up.

| µs of CPU per token | 1 stream | 3 streams | 8 streams |
|---|---|---|---|
| A read for each token, a timer for each stream (one run) | 293 | 156 | 105 |
| Tokens wait in the kernel, one timer for the home (two runs) | 151-156 | 78-97 | 45-51 |

The two changes were measured only together. The first token of a window wakes the agent, which raises the
socket's `SO_RCVLOWAT` and reads the rest when the timer fires. Two alternatives were not built.
`pause_reading` would also delay the end of a stream, whereas a close wakes a socket below its low-water
mark. A fixed 50 ms tick would save one more wake-up, but sends more frames than a window that starts at a
token, and frames are what a router pays for.

Reference cycles between a call, its parser and its attempt waited for the garbage collector, whose
threshold is high. Breaking them took the agent from 47 to 31 MB after 3,000 requests.

## Tokens in batches

At three times the peak an agent cost 15 ms a request, and the aim was half. A request had 220 tokens, 35 flushes, 70 reads, 7 reservations, 5 health checks and
12,600 function calls. Figures are for 20 homes and one router in such a spike, with the variants side by side on 3 cores each. The machine's speed varies by 10% between cores and minutes.

| Change | Agent, ms a request | Fake engine, unchanged | Ratio |
|---|---|---|---|
| None, two runs | 18.1; 20.1 | 9.3; 10.5 | 1.94; 1.92 |
| A read is decoded at once, by a schema for plain text, and its tokens are joined | 16.5 | 9.6 | 1.72 |
| **Also: a flush that finds output schedules the next, so no token wakes the agent**, three runs | 16.9; 17.3; 16.4 | 10.3; 10.5; 10.4 | 1.63; 1.65; 1.58 |
| Also huge pages, which covered 30% of the heap (rejected) | 17.4 | 10.7 | 1.63 |

With placement's fewer reservations too, a full metro at 1.9x fell from 14.9 to 9.9 ms. With 80 homes, one run each, the first three rows had 14.8, 12.9 and 12.7 ms. The second change is the fixed tick that was rejected above. It now adds few frames, because
routers ask for output at fixed times anyway: a request had 37 messages to the router before, and 39 after.

The guess that the cost was mostly per token was wrong. A token's parsing is now about 15% of the agent, and the profile is flat:

| Step | Share | Why it stays |
|---|---|---|
| 38 flushes: the engine's socket, parsing, a TLS frame | 37% | The router's interval and the reader's pace set their number |
| Routers' messages, half of it for reservations | 26% | Placement sets their number |
| A health check before each pull | 8% | Recent output does not prove that the engine still responds |
| Panel polls and lease checks | 10% | The power lease needs both, four times a second |

The limit for this design is its system calls and TLS, about a fifth of the profile or 2.5 ms a request. The remainder is Python, at about 1 µs a call on this VM, and no function has over 5%.
Halving it would take fewer flushes, which a reader would notice.

## Memory in a long run

In `scripts/soak`, a process of 20 agents with 100 links grew from 44 to 52 MB over about 108,000 requests,
and was still rising. The guess was a leak of 75 bytes for each request. It was wrong. Each row is one run
of such a process, sampled with `sys.getallocatedblocks` and glibc's `mallinfo2`.

| Load | Requests | RSS, MB | Python's allocations |
|---|---|---|---|
| Mock routers, 24 requests at a time, reference prompts | 10,000; 100,000; 300,000 | 49.6; 51.6; 52.5 | 199,000; 200,000; 201,000 |
| The same, 160 at a time, with pauses of 0.3 s | 20,000; 140,000; 180,000 | 55.4; 63.1; 63.8 | 218,000; 277,000; 279,000 |
| Five real routers at 90 requests/s, on cores that other work shared for the first 17,000 | 5,000; 17,000; 28,000 | 45.0; 48.5; 48.6 | 168,000; 188,000; 185,000 |

The objects that accumulate all have bounds: each GPU's prefix table (about 420 entries here), and tombstones
for 120 s. The remainder is outside Python's heap, and follows the largest burst rather than the number of
requests. The likely cause is TLS. A link allocates 320 KB, of which 256 KB is uvloop's read buffer, and a page
becomes resident when a read first reaches it. Fully resident, they would be 32 MB for 100 links, and 2 MB for a
real home's seven. The growth was not attributed to those buffers page by page, and the soak was not repeated.

The search did find a leak. A closed link and its handler referred to each other, so its buffers waited for
the garbage collector, which runs after 50,000 new objects: about 1,200 redials. Replacing all 100 links four
times took the process from 57 to 78 MB. A link now drops its handler when it closes, and the same four
rounds add 0.4 MB.

## How much a hold counts

A router releases three of four pulls, so the first version counted a held prefill at a quarter of its time.
The figures are from `hearthline simulate scenarios/reference.toml` at commit 9228ca4, a model, and give
the share within 800 ms. A hold now counts in full.

| Weight of a hold | 1x, seed 1 | 2x, seed 1 | 2x, seed 2 |
|---|---|---|---|
| 0 | | 98.05% | |
| 0.25 | 99.81% | 98.44% | 99.04% |
| 1 | 99.96% | 98.90% | 99.50% |
| 0.25, and no grant is rejected for lateness | | 98.50% | |

The expected value was the wrong guess. The target is a tail, and when two holds on one GPU are both
granted, the second request waits for the whole of the first prefill. Rejecting a grant that has become
late did not help the headline. It raised the share of accepted requests that met their deadline from
99.83% to 99.89%, in one run each.
