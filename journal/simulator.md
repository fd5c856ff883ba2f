# The simulator, and what it found

## Problem

The promises depend on orderings that real processes hit rarely: a write that commits after its
timeout, a router that wakes after its session has ended. Placement tuning also needs hundreds of
homes without taking a whole machine. A separate model of the protocol would test only the model,
so the simulator has to run the production code.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to kill and pause asyncio code | Each process is its own event loop, over one shared timer heap. A future belongs to its loop, so the scheduler knows the process of every callback | One loop with task cancellation runs `finally` blocks, which a crash never does, and cannot pause a timer |
| Tasks of a dead process | Kept referenced until the run ends | The garbage collector would run their `finally` blocks at an arbitrary time |
| Journal | A model of availability over one in-memory database, which passes the stores' conformance suite | A Raft implementation would test neither etcd nor our code |
| Tokens | The GPU model advances in closed form. The first and last tokens are exact, the rest are batched | An event for each token is 36 million events at 2,400 homes |
| Packets | Messages with TCP's visible delays | Packet-level TCP is what `bench` is for |

## Bugs found

Seeds are those of the commit at which each was found; any change to the code changes a seed's run.

| Symptom | Found by | Cause | Fix |
|---|---|---|---|
| `request_pending` after another router had returned the completion | Seed 48 | A woken owner answered from memory | The journal confirms every `request_pending` |
| Text streamed after a confirmed delete | Seed 1486 | The first fix still trusted memory while the journal seemed unavailable | An owner whose session is uncertain, or whose outcome is being written, reads the journal or answers 503 |
| 300 W drawn under a budget of 288 W | Seed 815 | A restarted agent withheld the GPU that still ran its predecessor's calls, but gave their watts to the other GPU | Those calls count as used slots |
| 160 W drawn under a lapsed lease | Seed 9294 | Resuming a frozen home's process group also continued an engine that the watchdog had stopped | The watchdog checks a suspended engine's state, and stops it again |
| A request cancelled although its client kept trying | Seeds 1444, 1450, 1574 | Without the journal no other router can find the owner, which took that for 30 s of absence | The timeout restarts while the session is uncertain |
| Busy replies after up to 3.3 s | Seeds 55, 360, 776 | The search's limit followed the measured RTT, which paused homes inflate | Capped by the deadline |
| Busy replies after up to 2.9 s | Seeds 124, 171, 330 | The deadline itself stretches with slow links and GPUs | A search for new work ends after 800 ms. The cost: a fleet whose every RTT exceeds that takes no new work |
| Dozens of dead sessions after an outage | The trace of seed 1444 | Each try to open a session had a new ID, and timed-out writes committed later | The ID is kept until a write is confirmed |
| `fleet_busy` on an idle fleet | Scripted drains and rolling restarts | A draining router closed the links of a placement in progress; a new one had no homes yet | Both answer 503, so the client fails over |
| `no_capacity` on an idle fleet | Reading, then a scripted test | A 60 s outage between a pull and its grant used up the move timeout | Waiting for the journal does not count |

Of seeds 0 to 9,999 at commit eaeab20, only 9294 failed. Together they accepted 518,849 requests, of
which 44,984 moved and 40,142 were adopted. With its fix (88cf224), that seed and seeds 10,000 to
11,499 pass.

## Making random faults effective

The first generator drew independent faults at uniform times. It missed two planted bugs in 60
seeds each: a missing session condition, and a disabled watchdog. Both need two faults on related
targets within seconds. Three changes, made together, found both within 60 seeds: each seed enables
one group of related faults, half of the faults follow the previous one within 2.5 s, and one kind
of fault stops a router right after one of its writes. They still took tens of seeds, so the tests
plant such bugs under scripted faults, or with the mechanism that masks them disabled.

## Speed

All times are from one core of a 32-core VM whose other cores were busy, and repeats varied by 30%
or more.

- The first version took 135 s for the reference metro, about 125 callbacks and 3.7 ms a request.
- Wrong guess: that the cost was cache misses in a large fleet. A metro of 40 homes cost about 3 ms
  a request too. The profile is flat, about 4,000 Python calls a request, and no production
  function has more than 3%. The largest are prompt and outcome compression, sampling and ranking
  GPUs, and `SlotLedger.get_allowed_slots`.
- Transparent huge pages with `PYTHONMALLOC=malloc` gave no gain beyond the noise in the steady
  state.
- With deliveries within a machine on the ready queue and 500 ms token batches, 2,400 homes at
  1,700 requests/s for 100 s took 13.7 CPU minutes.
- Formatting and verifying tokens in bulk, 1 s batches and fetching only a sample again, together:
  11.2 CPU minutes. Their separate gains were below the noise.
- The placement rewrite added messages (a fifth reservation on average, and a `Cached` message to
  each router). With it the same run took 14.8 CPU minutes, and 16.9 on the clock. That misses the
  target of 15 minutes, on a machine with more runnable processes than cores. How much of the
  increase is the code and how much the machine's load is not known.
- Not tried: a process for each metro. Homes dial neighbouring metros, so the shards would have to
  synchronize every 15 ms of virtual time.

## What a seed of simulate-faults covers

A seed draws one or two small metros and 30 to 120 requests. For 15 s it injects a scenario's kinds of faults, and also link resets, faulty journals and object stores, and
crashing engines, while clients retry, disconnect, resume, cancel and delete. Then new requests must complete, and the cluster must end up holding nothing.
Archivers are killed or paused at their writes. Every third seed then loses every journal's disks, and the archive must give the same answers.

The checker judges each seed. An audit adds what only a simulation can see, such as a client that was told something
before the journal held it, an attempt that was granted twice, or a wrong bill.
The test suite runs seeds 0 to 29 and a few that once failed. It also runs three until their outcomes expire.

`simulate` takes 3 to 4 ms of one core for each request.
