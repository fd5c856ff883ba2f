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
