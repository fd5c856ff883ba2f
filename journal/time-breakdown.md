# Where the time goes at full size

## Question

The fleet had not run at full size since release 0.7.0, and since then its metros share an object store, a registry and votes on keys.
One machine holds one metro at the peak, so only many machines can answer this: with 12,000 homes at 9,000, 15,000 and 27,000 requests/s,
how far is a stream from the hardware's limit, in which phase, and which shared part gives way first?

## Method

`scenarios/fleet.toml` ran once, at commit 477b4458 with [one patch](#the-first-run-refused-every-key), on 253 shared VMs with 1,928 cores. It has 12,000 emulated homes, 150 routers,
99 replicas and 120 entry routers. Half of the requests have an idempotency key. The metros lie in three regions 40 ms apart, and the entries 35 to 55 ms from them.
The first step also has 1,700 flex requests/s and a reclaim in six metros. No server was made to fail, and the run was stopped before its final fetches.

**The run is invalid by the harness's own rule:** the hypervisor withheld 13% of the servers' CPU time and 22% of the homes', in stalls of up to 1 s, and 32 of 33 metros had such a stall.
Release 0.7.0 had 98.75% on screened machines, without distance between its metros. So the table shows how the system behaves on slow machines, and is no comparison.

`report/phases.py` splits each stream by the clocks of its client and its engine. The **limit** of a first token is one round trip from the entry (45 ms on average),
one to the home, and the prefill on an idle GPU of the class that served it. The limit of decoding is that GPU's rate for one stream.

## The table

Times are in ms. A pair is the median and the 99th percentile of the streams that got a token. Percentiles do not add up.

| | 9,000/s | 15,000/s | 27,000/s |
|---|---|---|---|
| **Clean** | **94.5%** | **90.4%** | **43.8%** |
| Refused with 429; failed | 0.9%; 0.13% | 3.5%; 0.24% | 45%; 0.9% |
| Completed within the deadline | 10,069/s | 13,868/s | 12,430/s |
| **First token** | **441; 1,794** | **504; 2,343** | **606; 3,573** |
| Its limit | 205; 656 | 244; 662 | 253; 670 |
| First token at 90%; the last | 682; 8,038 | 726; 9,661 | 2,081; 10,236 |
| Phase: until the engine has the prompt (limit 36) | 148; 780 | 167; 849 | 213; 953 |
| Its own prefill | 133; 566 | 180; 583 | 188; 626 |
| Waiting for the GPU (limit 0) | 11; 67 | 13; 72 | 13; 98 |
| Waiting for the commit, the votes or a retry (limit 0) | 0; 681 | 0; 1,226 | 37; 2,389 |
| Back to the client (limit 36) | 40; 200 | 43; 315 | 35; 761 |
| Decoding | 1,748; 13,131 | 2,161; 11,691 | 2,188; 10,578 |
| Its limit | 1,020; 7,860 | 1,360; 7,600 | 1,400; 7,118 |
| From the last token to the end | 27; 424 | 47; 415 | 84; 448 |
| **The first 90%, means:** first token; limit | 411; 239 | 471; 277 | 614; 290 |
| Computing on a GPU; waiting for one | 40%; 3% | 43%; 3% | 35%; 3% |
| The two round trips that the limit counts | 17% | 15% | 12% |
| The search, and waiting for a core | 34% | 33% | 34% |
| Waiting for the journal's disks and the voters | 5% | 5% | 16% |
| **The slowest 1%, means:** first token; limit | 2,588; 351 | 3,177; 391 | 4,332; 306 |
| Of them, keyed | 93% | 97% | 99.8% |
| **Metros** at the median; 90%; the last: clean | 95.7; 89.9; 78.4% | 91.3; 78.0; 71.4% | 44.7; 32.9; 28.8% |
| Their first token's p99 | 1,625; 2,516; 3,029 | 1,691; 3,129; 4,465 | 3,516; 4,261; 6,073 |
| **Metros' servers:** user; kernel; network; disk; withheld; idle | 23; 16; 4; 3; 13; 41% | 28; 17; 4; 3; 12; 36% | 34; 18; 4; 2; 10; 31% |
| Entries' servers, with the load generators | 16; 11; 4; 0; 20; 48% | 20; 12; 4; 0; 19; 45% | 25; 12; 4; 0; 15; 42% |
| Homes' machines | 21; 11; 4; 0; 22; 41% | 25; 13; 5; 0; 19; 38% | 29; 14; 5; 0; 15; 37% |
| A metro's router, mean share of its core | 0.64 | 0.76 | 0.85 |
| CPU for a request: metro's router; entry; journals | 9.2; 4.7; 7.8 | 7.6; 3.9; 6.5 | 4.7; 2.7; 4.5 |
| The object store's one process, cores | 0.5 | 0.6 | 0.6 |

The checker found no lost request and no wrong text among those that clients read, and 29,133 were fetched again at once. It found 728 violations of P4 and 1,686 duplicate generations, all near a stall of some machine, which says little when stalls are that frequent.
The duplicates that were examined were keyed prefills whose call the entry had given up after 0.8 s, beside their retries.

## Why the last ones were last

- **A typical stream is within twice its limit** (1.7 times at 9,000/s). The rest is the search: a reservation costs a further round trip, and each of about ten hops waits for a core.
- **Slower machines.** The three worst metros of each step had servers or homes that lost 20 to 65% of their CPU time. A router at 0.64 of a core cannot absorb that, so it refuses work: 2.5% of unkeyed streams at 9,000/s.
- **Waiting for others.** A keyed request needs a router and a journal in each of two other metros, so it inherits their stalls. Its median acknowledgement came 64 ms later than an unkeyed one's, and 277 ms later at 27,000/s.
  3% of keyed calls, and 20% at 27,000/s, then met the entry's timeout of 0.8 s, and ran again. That waste is why the throughput *fell* in the last step, where release 0.7.0 reached 18,918/s.
- **A fault of our own.** In the last step 60 routers paused for a garbage collection, most for 0.5 to 0.7 s. Each key's election had left a reference cycle, so every router would have paused about every two minutes. A test now looks for cycles.
- **Not more work.** The slowest 1% had prompts of 1,650 tokens against 990, which explains a twentieth of their delay.
- **Unexplained:** the whole fleet fell to 70% for 6 s at second 33, while the routers' CPU time rose by a sixth and the stolen time fell.

So the routers are busy, and must do less ([router-cpu.md](router-cpu.md)). Keyed requests wait, and must depend less on single routers.

A rehearsal with three metros and 12 entry routers had 99.5%, 98.7% and 60.3%, with 7.8 ms in a metro's router. Its slowest 1% at the first load were long prompts: 928 ms against a limit of 658.

## The first run refused every key

Before that run, the same fleet answered 99% of its keyed requests with 503, at 9,000/s and without a fault ([K980](bugs/K980.md)).
Its 33 metros had started together, and each one's arrival had added a set of voters. All 31 sets were still in force, so the first three metros voted on every key, and their journals gave way.

The sets should have been dropped at once, because no key existed. But each metro reports that by a compare-and-swap on one object, two lost that race for 44 s, and a metro forgot its progress with each new set.
Now it remembers the latest settled version, follows the stored value although its own write lost, and lets registrations go first.
Simulated with 33 metros, all had the last set after 12, 14 and 16 s, against 18, 31 and 37 s.

The measured run had a patch instead: one set of the 30 metros with homes from the start. The fix itself has not run at full size.

## What stands in the way

[fleet-faults.md](fleet-faults.md) has the later runs, and the cause of the fall at second 33. These changes followed the table: [the voters' sets](#the-first-run-refused-every-key), the reference cycle, [two routers of each metro](forwarding.md#two-routers-of-each-metro),
[polled links](router-cpu.md) and [a cheaper journal](journal-cpu.md).

| Gap | What blocks it | The measurement |
|---|---|---|
| A router's CPU time | It has no large part. What can go is a promise, the 100 ms chunks or the interpreter | A loop that never sleeps needs 3.1 ms for a stream of 26 chunks, and the real one about 6 ([router-cpu.md](router-cpu.md#what-stands-in-the-way)) |
| The search, 110 ms above its limit | Late binding needs a round trip to the home before the grant, and a long prompt needs several | The phase until the engine has the prompt, above |
| Keyed streams in an overload | Admission admitted calls that the entry would give up | 20% of keyed calls at 27,000/s. Since changed: [slow-voters.md](slow-voters.md) |
| The journal in a spike | Confirmations polled a lagging replica ever more | Two of five spikes collapsed. Since fixed ([K951](bugs/K951.md)) |
| A router on a slow machine | It keeps most of its share of the traffic | 1.2 to 1.5 points in [a simulation](forwarding.md#a-router-on-a-slow-machine) |

A repeat needs screened machines, and a start time at least a minute after the last machine has its files.
