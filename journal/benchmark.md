# A benchmark that a customer would recognize

**The problem.** Release 0.6.0 had 99.98% on its own benchmark. But a restarted stream counted as a success although
a stock SDK raises, the engine had the predictor's formula and exact rates, only 20 scored seconds followed the
reclaim, no request had an idempotency key, and all tenants cost the same.

| Decision | Rejected | Reason |
|---|---|---|
| Decode steps are summed in closed form as contexts grow | One event for each step | The simulator's cost must not grow with the tokens |
| Conversations come from quantiles, in four groups by turn count | Shipping the trace | The summary is close, as the next table shows |
| Output tokens are not cached | Caching them | An open-loop client cannot put the engine's random answer into its next prompt |
| A cancelled prefill and its resubmission on one GPU are one attempt | Counting engine starts | Overtaking would look like a move, and its own chunks like cache hits |
| Peers run only as real programs | Models in the simulator | The model of HAProxy had 98.78% where the program had 97.98% |

| | Mooncake's trace | 40,000 sampled conversations |
|---|---|---|
| Follow-ups; long follow-ups | 27.3%; 8.5% | 27.7%; 9.3% |
| Mean prompt and output tokens | 5,825, 336 | 5,869, 344 |
| Median follow-up: tokens, new tokens, interval | 6,466, 472, 116 s | 6,382, 462, 115 s |
| Reusable tokens; feasible requests | 26.7%; 72.0% | 27.6%; 72.5% |

## The baseline

Release 0.6.0 (commit 6a48a01) lacks this testbed. So the baseline is commit 4c5800e, which still has 0.6.0's placement and agent,
plus the testbed's changes in commits 353d308, e2e1813, 791c5a6 and 1459415.
It produced the rows of 0.6.0 and of the peers in [earlier-results.md](earlier-results.md), one run each, except where that page names another commit.
sglang-router at 1x was repeated on commit b8eac97, for its CPU time beside Hearthline's (88.12% clean and 10.2 ms before).

| `realistic.toml`, worst phase | 1x | 1.2x | 1.3x | 1.4x | 1.5x | 1.6x | 1.8x |
|---|---|---|---|---|---|---|---|
| Simulated | 99.51% | 99.47% | | 99.34% | | 99.21% | 99.02% |
| Real processes | 99.62% | | 99.38% | | 98.89% | | |

The curve is so flat that a few tenths of a point move the capacity from 1.8x to under 1.5x. So a capacity needs real processes.

Two real runs were repeated, and the page has the repeats. In the first ones, the VM's cores waited 682 and 957 s for
the host's, against 110 and 9 s in the repeats. They had 96.78% clean at 1x, with one late busy reply, and 98.29% at 1.5x.
The report called both valid: its rules then ignored the hypervisor.

## Replaced runs

The page has one run for each case, load and seed. These runs of 0.7.0 were replaced, because they were invalid or because the code then changed.
All violations are of P4. "Stolen" is the mean number of cores, of 32, that the hypervisor withheld.

| Run | Commit | Valid | Clean | Violations | What is known of the cause |
|---|---|---|---|---|---|
| Conversations, 1x and 2x | before 46df66d | Yes | 67.02%, 60.46% | 4, 353 | They shared a machine. A keyed request with a slow commit was started or refused late, which was reproduced, and fixed in 7f7125b |
| `llama` | before 46df66d | No | | 19,979 | It had 16 cores. On 32 it had no violation |
| `flex-documents` | before 46df66d | Yes | 93.14% | 1 | It had 16 cores, and the load generator polled 20 times too often until 041fe52 |
| `one-url`, 1x | eab84d2 | No | 92.85% | 29 | 5.6 stolen; all violations were during stalls |
| `herding` | ee126e6, 1a9051e | Yes | 74.64%, 64.17% | 0 | The burst [overloaded the journal](herding.md#the-journals-clients) |
| `herding` | eab84d2, 9b5c3c5 | No | 23.68%, 54.39% | 30, 0 | The same, and 8 stolen. 0.6.0 did not start on the first of these hosts |
| `reference`, 2x | before 46df66d | Yes | 97.02% | 0 | Placement changed afterwards |
| `reference`, 2x | 1a9051e, 9b5c3c5 | No | 85.55%, 86.20% | 2, 0 | 9.5 and 12 stolen |
| `heavy-tenants` | b8eac97 | No | 98.52% (light) | 16 | Its 20 cores saturated for 5 s. Two late starts were outside those stalls, and are unexplained |

## The load client and the harness

After a 503 or no response, the client tries another router, three times at most. It resumes a stream that is cut or silent for 3 s,
follows a moved request to its next attempt, and gives up after 90 s without a token. Finally it fetches every outcome again through another router.

With `stock_sdk`, it waits through up to 90 s of silence instead, and repeats a submission only after the SDKs' backoff, twice by default.

`peak/` measures what each ordinary fault costs stock SDKs at the peak load. `--scale X` multiplies a scenario's homes and load, and keeps its servers:
with `--homes-per-process 20`, 0.125 fits 7 cores and 0.25 fits 14. [journal/peak-faults.md](peak-faults.md) has the results.
Whatever the host prefers, the clients' TLS handshakes use P-256. Homes that share a process keep their files in `/dev/shm`, off the journal's disk.

`--load-factor X` multiplies the arrival rate and keeps the duration. In a trace it drops or copies whole conversations, so
bursts stay where they are and turns keep their spacing.

## Runs for release 0.9.0

To save time, up to three runs shared a VM with 32 cores, on disjoint cores but one disk. That was a mistake below about 15 cores for a proxy, whose load generator
gets at most one worker for two cores, and at 22 cores for `scenarios/peak`. These runs were invalid or replaced:

| Run | Cores | Result | Why it does not count |
|---|---|---|---|
| HAProxy at 1x, three runs | 11 | 91.32, 98.18, 97.80% clean | The load generator lagged by 100 to 468 ms at p99. The hypervisor also withheld 1.5 cores in the first |
| HAProxy at 0.6x; 0.75x | 9 | 94.68%; 98.55% | A lag of 463 ms; 93 ms |
| sglang-router at 1x, three runs | 12 | 78.38, 85.45, 85.88% | A lag of 130 to 752 ms |
| sglang-router, `assistants` at 1.2x | 11 | 68.77% | Saturated cores. Not repeated |
| Release 0.1.0, two runs | 14 | 98.41, 99.59% within 800 ms | Saturated cores |
| `conversations-sized` at 2x | 12 | 60.89% clean, 62.53% of long follow-ups | Saturated cores. Not repeated |
| `router-loss` | 22 | 0.03 s lost; 0.69 s and 169 cut streams | A lag of 52 ms. Not repeated |
| `link-loss` | 22 | 0.35 s lost, no cut | A lag of 61 ms. Not repeated |
| `many-tenants` at commit b7387a6f | 32 | A goodput of 127/s, 308 late starts | Valid, but admission changed afterwards. The repeat was worse |

Every invalid run of a proxy also had 2 to 20 violations of P3. Their homes cut streams up to 2.75 s after a notice, which leaves 0.25 s for any lag.

`majority-loss` and `slow-disks` were valid on 22 cores beside a second run, and worse than [their earlier runs](peak-faults.md#at-full-size) on 32. We did not separate the machine's share from the code's.
In `majority-loss`, about 1,940 of the unclean streams were busy replies to requests without a key, and they went on after the replicas' return.
`assistants` had 12 late replies of 503, the first at second 150, and shared its disk with a second run. Their cause is unknown.

Release 0.8.0 reports no server CPU time. Its figure is its router CPU per request, times the ratio of the routers' and the journal's CPU time to the routers'.
In its first run the hypervisor withheld 4.2 cores, and the run was still valid. It is the worst of its three.
`core-benchmark` ran while a cluster started on the other cores. At 380, 410, 440, 470 and 600 offered requests/s it refused 9, 31, 38, 42 and 50%, at 2.85 to 3.67 ms a served request.
That is worse than [the earlier 400 requests/s](earlier-results.md#one-router) on a Xeon, and we did not find out why.

## Three repeats

Three of the worst runs for release 0.9.0 were repeated once at commit 92374613, with seed 9301, on 20 cores of another VM with Intel Xeon processors. All three were valid.
They were chosen because they had missed, and both the code and the machine differ, so the published table keeps the first runs.

| Scenario | Homes in a process | First run | Repeat |
|---|---|---|---|
| `majority-loss`: seconds lost; SDK errors | 20 | 3.30 and 3.60; 1,155 | 0.43 and 0.36; 0 |
| `slow-disks`: the same | 20 | 0.11 and 2.02; 77 | 0 and 0.09; 0 |
| `many-tenants`: sustained goodput; cut; violations of P4 | 10 | 12/s; 6.6%; 323 late starts | 574/s; 0; 7 late refusals |

The first two suggest that the first runs lacked CPU time. The third followed [K1021](bugs/K1021.md)'s change, and is 80% of what the GPUs can serve, against a goal of 92%.
