# The HTTP API

Times here are from a 32-core AMD EPYC guest that other jobs kept at a load average of 21 to 32. The
same code varied by up to a factor of two between runs, so only larger differences mean anything.

## Slow clients

A node link's callback writes each event straight to the client's transport, with no task switch.
That leaves no natural backpressure, and the link must never pause, since it carries other streams.

| Option | Result |
|---|---|
| Write everything, and disconnect above a buffer size | Rejected without building it. A replay of 16,000 chunks renders to several MB in one call, so a limit low enough to protect memory would cut off fast clients |
| A queue and a task for every stream | An earlier prototype spent 42 µs a token on it, against 28 µs for direct writes |
| **Direct writes while the transport's buffer is under 64 KiB, and a backlog otherwise** | Chosen. The common case costs one more method call. The backlog holds unrendered events, which the output limit bounds, and a task renders 256 at a time |

Rendering a text event takes 0.4 to 0.8 µs for Chat Completions and 1.8 to 2.8 µs for Responses. Both
are small beside the system call, so Responses has no template of its own.

With a stub service, a whole streaming request with a 4 kB prompt and four writes costs 206 to 260 µs
of CPU. A bare aiohttp handler that makes the same writes costs 120 to 149 µs (six runs of 5,000
requests each). In the profile the writes come first, and no function of ours stands out after them.

## Calls that blocked the event loop

The [SDK timings below](#timing) showed no slow call: the engine or the SDK
dominates each. They use plain text, though. Timing the API's functions on other shapes found that one
call could stop every stream of its router:

| Input | Longest block before | After | Change |
|---|---|---|---|
| Fetch of 16,000 reasoning chunks | 45 to 46 ms | 1.3 ms | Assemble 256 events at a time, and yield between batches |
| Fetch of 16,000 chunks with log probabilities | 57 to 64 ms | 11 to 13 ms | The same |
| Fetch of 16,000 text chunks | 0.5 to 0.8 ms | 0.2 to 0.4 ms | The same |
| A 1 MiB body of 35,000 messages | 47 ms | 16 ms, to a 400 | At most 4,096 messages, which take 6 to 10 ms |

Batching made these fetches slower in total (reasoning: 46 to about 68 ms; text: 0.7 to 1.4 ms), by an
amount within the machine's noise. A thread was not tried: the work is pure Python, so it would hold
the interpreter lock for 5 ms at a time.

## Responses: derived events

| Option | Result |
|---|---|
| Store Responses events in the outcome | Rejected. The node and the lifecycle would need to know two formats |
| **Derive them from the attempt's events on every read** | Chosen. The derivation is deterministic, so replays are identical. The cost is that a resume reads the attempt from its first event and omits what the client has |

`response.created` is sent with the headers, since a background client needs the ID before any output.
It names no attempt, so it is valid for all of them. Item IDs contain the attempt, so the events of two
attempts never refer to the same item.

The SDKs' resume helpers send no attempt and filter by `sequence_number` on the client. A server that
gave them the current attempt would splice. So after a visible restart, a stream that names no attempt
is refused.

## Wrong guesses

- **The status says whether to retry.** The first version derived `x-should-retry` from the status. But
  `no_capacity` is a 503 and a final outcome, so each path that returns a stored outcome needed an
  exception. Transient errors are now listed by code. They are also marked in the body, because an error
  event has no headers.
- **aiohttp's decompression is enough.** It enforces the body limit, but it also inflates a body that
  it discards after a 401 or a 413, and it answers an encoding that it lacks in plain text. The API now
  inflates bodies itself, after authentication and up to the limit.
- **JSON that decodes also encodes.** A sweep of nesting depths from 940 to 999 found one, 975, that
  decoded and then overflowed the stack in the Responses translation, giving a 500. The whole
  validation step now maps `RecursionError` to a 400.

## Timing

Single calls through the Python SDK 3.79, from `.venv/bin/python scripts/api-benchmark`: two routers,
three etcd replicas and one home on loopback. Reads go through the router that did not run the
request. Coalescing is off, so each token is one chunk, which is the worst case. The figures are one
run at commit f33b9cd on an idle 32-core AMD EPYC VM.

| Call | Median ms | Maximum ms | SDK CPU ms | Router CPU ms |
|---|---|---|---|---|
| Non-streaming, 1 token | 11.4 | 87 | 2.6 | 3.0 |
| Non-streaming, 1 MiB prompt (about 200 ms is the engine's prefill) | 240 | 320 | 9.0 | 23 |
| Non-streaming, 16,000 tokens (8,000 ms is the engine's decoding) | 8,013 | 8,014 | 3.3 | 190 |
| Fetch, 200 tokens | 5.6 | 8.4 | 1.8 | 1.2 |
| Fetch, 16,000 tokens | 9.6 | 14 | 2.7 | 6.0 |
| Resume at the last chunk, 200 tokens | 5.5 | 9.4 | 2.0 | 1.5 |
| Resume at the last chunk, 16,000 tokens | 6.7 | 8.0 | 1.8 | 4.0 |
| Replay, 200 tokens | 19.2 | 24 | 13 | 2.3 |
| Replay, 16,000 tokens | 1,043 | 1,336 | 1,091 | 50 |
| Replay as a Responses stream, 16,000 tokens | 665 | 719 | 633 | 80 |

Router CPU is that of both routers, background work included. The SDK's parsing of each chunk
dominates a long replay, so fetch a finished answer instead of replaying it.

## The Python client's retries

A call that does not stream has no keep-alives, so it is repeated under its key every 15 s, for as long as a router answers `GET /v1/models` in between. The client changes routers if that fails or takes over 2 s, and the call alone does so every 60 s.
