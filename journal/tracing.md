# Tracing

**Problem.** A customer could not learn why a request was slow: `traceparent` and `X-Client-Request-Id` appeared in no log or reply, and only `hearthline inspect` had the first token's breakdown.
A plain stream may cost at most 1% more CPU, and no client may force unbounded work.

## Options

| Option | Why not |
|---|---|
| Live spans in each router and agent | The context would travel in every message, the decision to sample would precede the result, and homes would need a collector |
| The owner exports after the commit | The headers would have to be forwarded and stored, and a refusal has no owner |
| Follow the client's sampled flag, or a ratio of trace IDs | The client chooses both |
| Log each `X-Client-Request-Id` | An unbounded line for each request |
| **The router with the client's connection builds the spans from the outcome, after the reply** | Chosen. An entry needs no new message, and late, moved and failed requests can be preferred |

The child spans are the outcome's durations placed one after the other, since the owner has another clock. A tenant may take as many traces in 10 s as remain free, so one tenant gets at most half.

The breakdown is in `Server-Timing`, or in a stream's last chunk, because a stream's headers precede its first token. It was first inside the chunk's `hearthline` object. A test compares that object exactly, as users' programs may, so it has a key of its own.

## Cost

`scripts/core-benchmark` ran three routers side by side at 60 requests/s for 25 s, with a collector on loopback. Other work shared the cores, and equal code agrees only within 2%.

| CPU ms per request | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| No collector | 5.02 | 5.01 | 4.98 |
| The defaults | 5.07 | 5.08 | 4.99 |
| Every request traced | 5.93 | 5.87 | 5.75 |

The defaults cost 0.2 to 1.4%, which is within that noise. A trace costs about 0.85 ms, so the default limit of two a second is 0.6% of this router's CPU time. The decision not to trace takes 1.5 µs in a loop.
All three rows include the parsing of the headers and the breakdown, which were not measured by themselves.

With a collector that accepts connections and never answers, a router took 30 s to exit, because the SDK flushes its whole queue. It now waits 2 s.

## Which requests are traced

The router that holds the client's connection decides when the call has ended. It traces a request that was late, moved or failed, one whose client asks for it, and `sample_ratio` of the others.
All of those count towards `max_traces_per_s`, over 10 s, and one tenant gets at most half.

A trace has one span with `gen_ai.*` attributes, the tenant, the home and `hearthline.client_request_id`. Its children are the parts of the first token's time, and the generation. No span has a prompt or an answer.
A background call's span ends with its acknowledgement. A call that is refused from its headers, a fetch and a batch's line have none. While the collector is down, spans are dropped.
