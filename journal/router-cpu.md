# Where a router's CPU goes, and what removed some

## Problem

A router should use 0.45 of sglang-router's CPU, and one core should sustain twice the rate of release 0.6.0. After the move to
callbacks ([io-stack.md](io-stack.md)) it used 0.89 of 0.6.0's CPU. [earlier-results.md](earlier-results.md#what-a-router-cost-at-commit-adb08ee7) has the final figures.

## Method

Two or three real routers ran at once, each with its own etcd, 400 emulated homes over TLS and the reference workload, and swapped cores twice a second.
Equal code agreed within 1%, although other work (load average 20 to 45 on 32 cores) moved whole runs by 30%. Each figure is one such
run of 8 to 25 s. `scripts/core-benchmark` is that harness, without the prefix announcements that four other routers would cause.

## The account, at 60 requests/s before the changes

| Of about 5.4 ms for each request | Share |
|---|---|
| By binary: interpreter; kernel; OpenSSL; uvloop; libc; msgspec; zstd | 56%; 21%; 5%; 5%; 4%; 3%; 2% |
| An idle router: 75 pings/s, heartbeats, maintenance, witness exchanges, timers | 15% |
| By `cProfile`: ranking 32 GPUs; the journal's client; aiohttp; metrics | 14%; 12%; 7%; under 1% |
| Garbage collection and logging | none |

A request took 22 writes, 19 reads and 8 wake-ups. At 300 requests/s, after the changes, it costs about 2.6 ms. Two output tokens instead
of 212 remove 13% of that, a prompt of 20 tokens 12%, and 25 homes instead of 400 remove 6%. **So about 1.8 ms is the code that every request runs once.**

**The floor** of this design, with an interpreter that costs nothing, is the other 42%: 1.1 ms, or 900 requests/s. Twice 0.6.0's rate needs about 2.0 ms.

## Kept

| Change | CPU at 60 requests/s | Cost |
|---|---|---|
| No aiohttp on the API port, whose connections had already parsed each call | -6% | We maintain 110 lines that write responses |
| A flush every 250 ms instead of 200, alone | 0% | |
| The same, with the frames of 64 streams timed to arrive together | -5% | Two fields in a grant |
| New and slow streams flush on common steps of 50 ms | -1.6% | |
| 500 or 750 ms above 70 or 80% of the core | 0; -4% at 360/s | Larger chunks, where the alternative is refusals |
| Writes of long requests wait up to 100 ms for a batch. It is now 75, because admission counts that wait as lag | -2% | A later finish reason; acknowledgements 5 ms later, and first tokens not |
| Ranking 10 GPUs instead of 32. The search now ranks 8 to 32 | -5% | |
| A small zstd hash table, plain dictionaries in the prefix index, and a lookup for literal paths | -1% together | 1 to 3% larger values |
| A keyed creation awaits its bucket's prefetch, instead of reading it again | -3% at 120/s, half keyed, with 25 ms commits; keyed grants after 87 ms, not 110 | |
| Streams are checked once a second; the witness uses etcd's client; no unused route digest; the heartbeat replaces registry polls | Not measured alone | |

## Not kept

| Change | CPU | Why not |
|---|---|---|
| Debian's Python, built with PGO | -5%; -8% saturated | It is the operator's choice |
| The whole heap on huge pages; only the heap after the imports | -3.6%; -0.8% | It makes every link's TLS buffer resident |
| One reservation for an easy first round | -0.6%; -3.4% saturated | Simulated, the median first token came 17 ms later |
| `Finish` waits for the next step | -1.4% | It delays the last text |
| aiofastnet | -1.3% | Its workarounds |
| Nine small removals, some unsafe, as an upper bound: a timer, a histogram, two decodings, hashes | -2%; -3.5% at 250/s | Each is below the noise |
| One write for an iteration's relays to an entry | -1.2% at the owner, -2.6% at its only entry | With many entry routers few relays share a link |
| Two more commit queues for keyed creations | +7%, and +23% for etcd | Their grants came only 6 ms sooner |
| All idle pings in one tick of each second | 0% | |

## Wrong guesses

- **Frames dominate.** In a burst a frame costs about 25 µs. Only an isolated one is expensive, so the timing gained more than the longer interval.
- **Cold code explains the rest.** With admission's lag target at 50 ms, each iteration of the loop held some 20 requests, and they cost only 9% less.
- **The loop's lag can choose the interval.** It stayed near 3 ms up to 0.9 of the core, where refusals had begun. The thread's CPU time chooses it now.
- **The witness's client was a drop-in replacement.** It sent no `Content-Type`, so the supervisors refused every exchange. Only the tests with real replicas showed that.

## What remains

A stream runs 322 distinct functions, down from 380, and the profile has no peak. The second goal needs a quarter less of all of them, or compiled code.

With the final code and 400 emulated homes, a request at 60/s took 4.26, 3.97 and 4.53 ms, beside 6.09, 5.76 and 6.86 for release 0.6.0.
The docs omit six saturated runs in which neither router got over 0.82 of its core, probably for stolen time. This release refused 11 to 43% of 380 or 420
requests/s in them, and 0.6.0 4 to 27% of 230 or 260.

## After release 0.8.0: the cost is cold caches

The goals were 3 ms at 60 requests/s and 600 requests/s on a core. Both are missed: with equal chunk intervals the router needs 0.97 of 0.8.0's CPU time.
Key proofs, the standby's checkpoints, gRPC and a larger prefix index had first raised it to 1.05. Each figure below is one side-by-side run on a Xeon VM, unless it says otherwise.

A stream makes about 1,360 Python calls, and no module has over 9% of the time. The same code is five to ten times faster in a loop than in a router.
Four steps of a request (parsing its head, rebuilding it, hashing its key and checking a chunk) took:

| Directly after | µs |
|---|---|
| The same steps | 26 |
| 0.7 ms of other Python code | 37 |
| 8 ms of spinning, which touches no memory | 70 |
| A sleep of 1 ms; of 8 ms | 124; 186 |

So other tenants of the host empty the core's caches within milliseconds, and what pays is running the same code several times in one wake-up.

| Change, by itself | CPU at 60 requests/s | Result |
|---|---|---|
| Chunks every 100 ms instead of 250 (three runs) | +10, +13, +9% | **Kept** below half of a core. A further frame costs 38 µs |
| One socket object for `TCP_INFO`, polls of acknowledgements on the frames' steps, one key proof, no URL parser for a creation | -2% together | **Kept**. Each is below the noise |
| Polling the sockets every 4; 8; 15 ms | -1%; -12%; -19% | A switch, `poll_interval_ms`, until links were polled. See below |
| All delayed journal writes on a common step of 50; 100 ms | -3%; -9% | A prototype. At 100 ms it delays the first tokens of short prompts. [store.md](store.md) has the delays in use |
| Also `Finish` and the acknowledgements on that step of 100 ms | -2% more | Not kept. Finished connections counted as working for longer, and displaced running calls at the connection limit |
| A shared read buffer for links, and no Python wrappers around OpenSSL | -1% | Not kept: it needs private attributes of `ssl` |
| The heap collapsed into huge pages | -5%; -2% saturated | Not kept, for the pauses and the memory in [io-stack.md](io-stack.md) |
| `malloc` on huge pages instead of Python's allocator | 0% | |
| Counting a body's brackets instead of walking it for its depth | 0% | Reverted |
| Debian's Python | -5% | The operator's choice |

With 100 ms chunks, three later runs gave 5.29, 5.41 and 5.11 ms with a poll interval of 8 ms, 5.88, 5.88 and 5.57 ms without, and 5.38, 5.40 and 5.16 ms for 0.8.0.

**The poll interval** delays three messages before a first token. As an estimate of that, the simulator added 8 ms to every link's round trip, on a quarter of `realistic.toml` at 1.5x.
The clean share was 99.87, 99.88 and 99.93% against 99.85, 99.88 and 99.96%, and the median first token came 11 to 18 ms later.
It is off because it buys a twentieth of a core with every user's time, and a saturated loop batches by itself. Of the fault tests, only those of routers and links have run with it.
It cannot exceed 10 ms, because admission counts it as lag: with 40 ms a router refused three quarters of 330 requests/s.

**Wrong guesses.**

- *The 30 `getpid`, `getsockname` and `getsockopt` calls of a stream matter.* All system calls together are a tenth of the time, and nearly all of that is reads and writes.
- *An idle router's cost is its links.* About 45% of the first router's was 28 journal transactions a second, most with a second call to confirm them.

**What a real fleet adds** to this benchmark, for each stream in a simulation: 2.8 pings with replies instead of 1.4, 4.9 `Cached`, 0.9 reports that only flush those, and one ping between routers.
Fewer pings need a new link capability, because homes of 0.8.0 derive their timeouts and leases from them. That was not built.

**What is left.** A request at 600/s may cost 1.67 ms, and costs 2.2 ms in a saturated loop, of which the interpreter has 65%. Placement is about a fifth of that, and the journal's client a seventh.
The rest is some 450 functions that run once each. Fewer and busier routers halve the cost of a stream, and no change to the code came near that.

## A change of design: polled links

At commit 710d4eb0, three alternating runs of `realistic.toml` gave these figures, in ms of CPU for a stream. The goal is 0.4 of release 0.8.0's total.

| | Total | Journal | Routers | Clean, % |
|---|---|---|---|---|
| Release 0.8.0 | 20.3 to 21.7 | 14.8 | 6.1 to 6.9 | 99.83, 99.84, 99.85 |
| 710d4eb0 | 13.3 to 13.8 | 6.9 | 6.7 | 99.85, 99.84, 99.81 |

So the routers had not gained, and the next attempt was to remove whole classes of work.

### The account of a stream

Temporary probes counted each callback of five routers in `hearthline bench`, on the first 45 s of `realistic.toml`. A sampler took the Python stack on every 250 µs of the thread's CPU time, kernel time included.
py-spy was not usable for this: without pausing the router it returned torn stacks. With the sampler a stream took 7.9 ms, and 6.5 ms without.

| Work | For each stream | ms | Share |
|---|---|---|---|
| Reading links: polls, reads, decryption, decoding and the loop itself | 30 reads of homes, 1.4 of routers, 2.9 of etcd | 1.8 | 23% |
| Relaying chunks | 26 frames. The writes to clients are 0.6 ms | 1.1 | 14% |
| Parsing the call and the prompt; the response's head and end | One task, with three steps | 1.0 | 13% |
| Admission, search and grant | 1.7 `Reserve`, 0.7 `Release`, 1 `Grant` | 1.2 | 15% |
| The record and the outcome, until they are queued, and their results | 2 writes | 1.0 | 13% |
| The journal's batches | 0.58, with a task each | 0.6 | 7% |
| Confirming results with a second replica | 0.5 batches, with two tasks each | 0.3 | 4% |
| Checking keys, on half of the streams | 0.5 stale reads, 0.4 calls to another router, four tasks for a key | 0.35 | 4% |
| Pings, reports, `Cached` and ticks | 1.9 pings, 2.8 reports, 4.7 `Cached`, 0.3 pings between routers | 0.3 | 4% |
| Acknowledgements, receipts and maintenance | | 0.25 | 3% |

A stream caused 7 wake-ups. In `scripts/core-benchmark` with keys, 1.6 began with a reply of etcd, 0.8 with a pull, 0.4 with a call, 0.5 with a first token, 0.7 with a later chunk, 0.4 with a `Finish`, 0.6 with a report, and the rest with timers.
A router with 400 links and no traffic that also maintains the journal used about 50 ms/s, of which the journal's 23 transactions a second were half.

### What was built

Links do their own TLS on plain transports, so that their sockets can leave the event loop's wake-up set. From 32 requests on, a link without urgent input is read at a common step of 50 ms: all sockets first, then all decryption, then all messages.
A periodic ping leaves directly after a step. If the next step has no reply, the link is watched again, so every round trip above 50 ms is timed as before, and homes need no change.

Unless a row says otherwise, a figure is one side-by-side run of `scripts/core-benchmark --replicas 3 --key-share 0.5` at 60 requests/s, on a busy VM.

| Change, by itself | Router's CPU | Result |
|---|---|---|
| TLS without uvloop's transport | -1.6% | **Kept**, because polling needs it. A link also loses a buffer of 256 KiB |
| That and polling (three runs) | -2.5, -2.4, -4.8% | **Kept** |
| The same on `realistic.toml`, with both variants among the five routers of each of two runs | 6.08, 6.21, 6.23, 6.12 ms against 6.58, 6.46, 6.54, 6.56. The archiving router: 6.79 against 7.13 | Both runs were over 99.9% clean |
| The same on a saturated core, in its first version | +3% | Half of the frames then arrive on watched links. The scan of those links was shortened afterwards |
| Steps of 100 ms | -1% more | Not kept: a round trip of 50 to 100 ms would go unnoticed |
| The step 4 ms after the frames are due, instead of 12 | 0% | |
| `poll_interval_ms = 8` in addition | -7%, for a first token 20 ms later | The switch was **removed**. Commit 07995949 has it |
| One pair of `MemoryBIO` for all links; also shared read buffers (three runs) | -0.8%; -1.2% | Not kept: an error could leave one link's bytes to the next |
| The heap collapsed into huge pages | -2%; -7% saturated | Not kept, as before |
| A creation waits for half of its prefill instead of a quarter | -2%, and -3% for the journal | Not kept, see below |
| That, and half of a keyed grant's wait instead of a third (three runs) | -3, -1, -1%, and -7% for the journal | Not kept: the median first token came up to 11 ms later, and one seed of the test of [K82](bugs/K82.md) failed |

With polling forced on at any load, the fault tests of links, routers and hostile homes passed, and so did the simulator's random faults.

### Upper bounds of what was not built

| Removed entirely, whatever that breaks (two runs) | Router's CPU |
|---|---|
| Periodic pings | +0.6, -2.2%. So no link capability for fewer pings was built |
| Confirmation by a second replica | -5.7, -5.8% |
| Half of the ranked GPUs, and most second reservations | -3.2, -3.6%; -6% saturated |

Callbacks in place of the journal client's tasks would remove about 2.5 tasks and 6 iterations of the loop from a stream. The profile puts that at 2%, in the code that handles a failing replica, so it was not built.

Homes could send every 200 ms, and the router could hold half of each frame back for 100 ms. That would save about 11 reads, or 9%. It was rejected: chunks would be 100 ms apart, but their text would be older than with release 0.8.0's 250 ms.

### Wrong guesses

- *Wake-ups are the cost.* Going from 7.2 to 2.2 for each stream saved 0.34 ms, or 70 µs each. Polling itself removed few: many finishes and reports had fallen into periods in which the router was awake anyway.
- *A batch runs warm.* Three finishes in one step cost 306 µs each instead of 388. Decryption gained little from its own pass, because each link's TLS state is cold, and not the code.

### What stands in the way

[earlier-results.md](earlier-results.md#what-a-router-cost-at-commit-adb08ee7) has the final comparison, at commit adb08ee7. The routers cost as much as release 0.8.0's, with twice the chunks, so the whole gain is the journal's.
New features on the request path took back about 3% while polling was built. The median first token is 281 ms against 257, and a router's memory 168 MB against 130. Asking one GPU instead of two explains about 20 ms.
Imports alone take 86 MB against 61: 13 MB more for the S3 client, 7 MB for protobuf, and 5 MB for other modules. The other 13 MB, under load, were not isolated.

A saturated loop, which never sleeps, still takes 2.2 ms for a stream of about 6 chunks, and each further chunk about 45 µs. So 26 chunks cost at least 3.1 ms at any load, and keys on half of the streams add about 1 ms.
An entry, which places nothing and stores nothing, takes 3.0 ms. The interpreter is 63% of the time, and the largest line of Python source without I/O or compression has 1%.
What is left to remove is a promise (the second replica, the key's checks, the prompt's record), the 100 ms chunks, or the interpreter.

## After release 0.9.0: memory latency

The goal was 600 requests/s on a saturated core, and less than the 6.3 ms that a request cost in a real metro. The machine is a shared VM on an AMD EPYC, with 1 MiB of L2 cache for each core.
Other work kept most of its 32 cores busy, and moved whole runs by 20%. So every comparison is side by side, in `scripts/core-benchmark`. [submission-path.md](submission-path.md) covers the work that runs once for each request.

### The account

A temporary sampler recorded the Python stack, the bytecode and the native address on every 0.4 ms of the thread's CPU time. It added 5 to 20%.
The first column is a router of `realistic.toml` at 1.9x at commit 0d35f1d9, with 138 requests/s, because the sampler had crashed two others. The second is a saturated core without keys, after the changes below.

| µs for each request | Real metro | Saturated |
|---|---|---|
| Writes to clients, about 8 | 510 | 180 |
| Writes to links, with encryption | 330 | 110 |
| Reading polled links; decrypting and decoding all links | 380 | 150 |
| Dispatching messages, reports and `Cached`; checking and rendering chunks | 420 | 220 |
| The event loop, its reads and its timers | 460 | 200 |
| Ticks, the choice of polled links, and polls of acknowledgements | 190 | 110 |
| **For each message, link or second** | **2,290** | **970** |
| Once for each request: parsing, admission, search, keys, journal and billing | 4,400 | 2,450 |
| Of the total, the interpreter; the kernel and libc | 64%; 21% | 69%; 16% |

The real metro's request took 16 reads, 20 writes and one wake-up. At 60 requests/s, one makes about 1,750 Python calls, of some 750 functions.

**A real metro costs twice as much as a saturated core because of its keys and its small batches.** With half of the requests keyed, the benchmark took 5.8 ms at 114 requests/s, 4.2 at 200 and 3.7 saturated, against about 3 without keys.
Other routers' announcements and calls add little. The cost of a step depends on the time since it last ran, whether or not the router has slept:

| Time since `rebuild_request` last ran | At once | 0.5 ms | 1 ms | 2 ms | 4 ms | 8 ms or more |
|---|---|---|---|---|---|---|
| Median, µs | 8 | 14 | 20 | 30 | 40 | 48 |

At 114 requests/s, nearly every step is in the last column. Most of the evaluation loop's hottest instructions load an object or raise its reference count.
A dependent load from 32,768 random pages took 479 ns, and 196 ns on huge pages.

### Kept

| Change, by itself | Router's CPU | Cost |
|---|---|---|
| A router above a quarter of its core collapses its heap into huge pages | -10% in a prototype at 114/s; -6% over 80 s at 150/s | Each new 2 MiB takes 8 to 25 ms on this VM, probably for the host's page faults. That is paced to 5% of the time. 2 MB more are resident |
| The streams of a link share a flush phase, instead of 64 consecutive grants | -2% and 14% fewer reads, at 114/s on 80 homes | An agent sends a frame up to 12 ms early |
| While the loop lags by 5 ms, the links' input, the links' output and the clients' output each run for a whole iteration | -1.5% saturated | See the next row |
| That, with admission and the first search round as steps of their own | -4.5 and -7.5% saturated | A first token comes 20 to 36 ms later there, and a busy reply up to two iterations later |

Huge pages were rejected three times above, for 1 to 5% on a Xeon. Here they gain more, and only pages that are nearly resident are collapsed, so memory that was returned stays free.
A shared phase pays because each router now prefers [its own homes](placement.md), so a link carries about seven streams.
The simulator never batches, except in one test: it has no caches, so it would show the delay without the gain.

### The sum

Each run had three routers side by side, for 22 s with a new seed. The last is commit b1f87a53, and the middle one is that commit without huge pages, batches and shared phases.
The middle one failed in three earlier runs, for an error in the patch that removes them.

| | Commit 0d35f1d9 | Without these changes | With them |
|---|---|---|---|
| Served a second by a saturated core, of 450 | 243, 277, 267 | 274, 314, 292 | 309, 382, 366 |
| The three earlier runs | 267, 282, 262 | | 373, 380, 356 |
| ms at 114/s, half keyed, on 80 homes, with `chunk_interval_ms = 250` | 5.56, 6.09, 5.69 | 5.36, 5.63, 5.52 | 5.14, 5.35, 5.26 |
| The three earlier runs | 5.91, 6.00, 5.96 | | 5.36, 5.42, 5.39 |

So these changes save 10 to 19% on a saturated core, but only 4 to 5% at a metro's load. At 60/s with 100 ms chunks they saved 5% in one run, and the shared phase by itself nothing, although it removed 14% of the reads.
The median first token at 114/s is 50 ms later than at commit 0d35f1d9, with or without them.

**An entry has become more expensive since release 0.9.0.** In one run of `scripts/forwarding-benchmark --metros 1 --requests-per-s 70` beside that release, both with the sampler, it took 5.42 ms against 4.95, and with keys 6.53 against 5.18. The owner was equal.
Of that, 0.13 ms is the measurement of each call's CPU time, 0.07 the checks of its headers, and about 0.18 the collapse of its heap, most of it once. The rest is mostly votes on keys, which this entry now casts, and their commits.

### Not kept

| Change | Router's CPU | Why not |
|---|---|---|
| Huge pages from the start, by a preloaded allocator; also for `malloc`; also for the interpreter's code | -7%; -8 and -12%; no further gain | It needs C. It is the upper bound |
| Collapsing only what the imports have allocated; that and a reserve of 60 MB | -5%; -12% | The reserve has no pauses, but costs every start 0.5 s and 27 MB |
| Contiguous arenas for the imports, 12 MB of which lie between libraries on small pages | +3% | |
| Batched input and output at any load | +5% at 114/s, +3% at 230/s | A batch of one only adds an iteration |
| Also delivering a batch's messages by type, with `Finish` as a step of its own | -3% more, saturated | One run. A link's close could overtake its `Finish` |
| A lag target of 40 ms instead of 15, which doubles the batches to 9 to 13 calls | -7%; with batching -12% | First tokens come 70 ms later, and so do busy replies |
| Holding a watched link's chunks and `Finish` until the next poll | 0% | |
| A TLS read that allocates its record's size instead of 16 KiB | At most -0.5%, by the profile | Reverted, for [K1930](bugs/K1930.md) |
| No polling | 0% on 80 homes | Those links are now mostly watched. The run lacked the 320 idle links, and a metro with one router still spreads its streams, so polling stays |

### Wrong guesses

- *A real metro has work that the benchmark lacks.* It has the same work, in smaller batches.
- *Writes are slow because they are interleaved.* In a batch, a write to a client still takes 24 µs. Most of that is loopback's receiving side and the wake-up of the client's process.
- *A saturated loop runs warm.* An iteration has five calls, and each ran for 1 ms before the next began.
- *Ranking GPUs is cold code.* Three rankings in a row took 208, 143 and 125 µs, because each reads other GPUs' objects.

### The roofline, and what stands in the way

With an interpreter that costs nothing, a saturated request would take 31% of its 2.7 ms, which allows about 1,200 requests/s. For 600, the interpreter's 1.9 ms must fall to 0.8.
All work for messages, links and seconds is 28% of the request, so even without any of it a core would serve about 510. Of that work, about half is system calls and OpenSSL.
Warm code would be up to six times faster, but a batch is bounded by the lag that admission allows, and a request's objects are cold in any batch.
At a metro's load there is no batch to form without delaying first tokens. And down to half of its core, a router spends what it saves on more frequent chunks.
