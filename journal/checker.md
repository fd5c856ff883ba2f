# The history checker and the load that feeds it

## Problem

The four promises are about what customers and homeowners observe. A checker that reads the router's
own state passes whenever the router is wrong about itself. A checker that raises false alarms gets its
limits loosened until it finds nothing. The load generator must also stay cheap, since a peer relays
about 127,000 chunks/s at twice the reference load.

## Evidence

| Choice | Alternative | Why |
|---|---|---|
| Clients' calls, engine logs, panel records, the fault log | Router metrics or the journal's contents | Those are the claims under test |
| The client reduces text to spans (run, first index, count) and judges nothing | Keep every answer; or verify in the client and keep a flag | A correct response is one span at any length. The checker can still be corrected and rerun on a saved history, with `hearthline report` |
| The body's `user` field labels each submission, and the engine logs it | Match by run tag only | A duplicate that no client saw has a tag that no client knows |
| Wall times | Monotonic times | Histories of several machines merge by concatenation |
| A linear pass for each request | A general linearizability search | A request is a write-once register with one client |

Two first guesses were wrong:

- **A run lasts from its start record to its stop record.** The watchdog enforces a cut with SIGSTOP,
  and a stopped engine logs nothing, so correct enforcement would have counted as a violation. A busy
  engine now logs a tick every 0.1 s, and a run is a list of intervals. An interval that a signal ends
  is up to 0.1 s too short, which is the resolution of the P3 check in that case.
- **Every proxy forwards unknown fields.** sglang-router drops `user` and `fake_output_tokens`. It
  forwards `metadata`, so bodies carry both values there too.

## Where the lines are

- **A missing outcome** cannot be proved in finite time. The client waits 90 s after its last token, and
  the checker objects only if the metro had a majority and a router for the last 65 s of that, since a
  move may take 60 s. Excusing any request that overlapped an outage would let a one-second outage hide
  a request that hangs for ever. A replica that returns with an empty or old disk counts as up only once
  a majority exists without it.
- **An error is an outcome** only if its code belongs to stored failures, or if a call by ID returns it
  with `x-should-retry: false`. After any other error the client asks again. Listing the transient codes
  instead would turn each new one into a false alarm.
- **P3** compares the draw with the highest budget of the last 3 s. That one rule covers partial cuts,
  cuts in sequence and power that returns. A seeded test compares it with sampling every instant.
- **P4** judges when work got a slot, not when its first token came. Prefill times are predictions, so
  late tokens are scored (`accepted_on_time_share`). Only attempt 1 is judged, because moved work has a
  deadline of its own.
- **Work queued in an engine** was first a P3 violation for every policy. That blamed the proxies for
  their design although a queued request draws no power. For them the wait now counts under P4.
- **Duplicates** were only counted until [K78](bugs/K78.md), and now violate P2. A client's own
  resubmission has another label, so it is not a duplicate of the system's making.

`tests/testbed/test_checker.py` plants each kind of violation in a history. `test_planted_bugs.py`
plants one bug for each promise in the simulated system (a fetch that forgets, a restart inside one
response, an agent that ignores its panel, a queue in place of busy replies), and expects that promise,
and no other, to be reported.

## Scaling a recorded trace

| Option | Effect |
|---|---|
| Divide arrival times by the factor, and loop the trace | Exact Poisson statistics, but bursts move away from the events and repeat, and turns arrive before the previous answer ends. Rejected on that reasoning, not built |
| Repeat each row | Identical long prompts arrive in pairs. Rejected likewise |
| **Drop or copy whole conversations** | The rate's shape and the turns' spacing stay. A copy lands within 64 conversations of its original, has new text, and takes its lengths from another request of the tenant |

The cost: over windows much longer than that jitter, copies follow the original's random fluctuations,
so at a factor of 2 the count's variance is up to twice a Poisson process's. A `[workload]` is generated
at the scaled rate and has no such effect.

## Request lengths

In the public Azure conversation trace, prompts near 1,000 tokens get answers near 400, and prompts
near 4,000 get about 50. Independent distributions would invent long prompts with long answers. The
generator has nine bands of prompt length, each with nine quantiles of prompt and of output.

| | 9,683 rows of the trace | 300,000 samples |
|---|---|---|
| Prompt: mean, p50, p99, p99.9 | 1,237; 1,035; 4,122; 5,380 | 1,238; 1,035; 4,124; 5,660 |
| Output: mean, p50, p99, p99.9 | 222; 141; 613; 939 | 225; 147; 617; 887 |
| Correlation | -0.173 | -0.175 |

Prompt text affects the journal's size, because values are compressed. With zstd level 1, 4,200 bytes
of generated text shrink 2.3 times, and the same amount of the GPL and of the Apache licence 2.2 and 2.6
times.

## Cost

Measured on a shared 32-core AMD EPYC VM with other work running.

| | Figure |
|---|---|
| One worker, 23,000 chunks/s of one token from fake engines on loopback, three runs | 21, 23 and 26 µs of CPU a chunk; p99 lag 2.6 to 5.3 ms |
| Checker and report, one million synthetic requests, one run | 30 s; the process peaked at 2.3 GB, the history included |

## Tolerances

A simulation adds 5 ms to a refusal's limit. On real processes, a refusal gets 0.25 s more, and another second after its router's pause; an overlap gets 0.25 s, and a slot 0.25 s and 4 round trips.
So a real run without violations shows refusals within 1.05 s, not 0.8 s. A refusal is not timed during another fault of its router.
