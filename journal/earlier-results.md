# Figures published before release 0.9.0

These were the manual's figures until release 0.9.0. Each row names its release. "Unreleased" is commit 90cef72, between 0.8.0 and 0.9.0.
[docs/results.md](../docs/results.md) has the current ones. The suite file at commit 8e68ac94 defines the cases, and has the plot.

**Clean** is the share of offered interactive streams whose first token arrives within 800 ms and whose
same response then completes. A refusal, a restart and a resume are misses. **SLO capacity** is the
highest load at which 99% are clean, both during the reclaim and after it.

Unless stated, a run has 400 homes with [fake engines](../docs/testbed.md#fake-engine), 5 routers, 3 etcd replicas and 2% gray
links. Unless marked as simulated, it used real processes on 9 to 32 AMD EPYC cores of its own; [earlier-results.jsonl](earlier-results.jsonl) has each run's count.
A cell is the median of the valid runs, with their range. Hearthline was tuned on other seeds, except for herding.
Only the unreleased rows include the changes since release 0.7.0, whose checker allowed duplicate generations. They have fewer homes, as their sections state.
Links used the TUN delay line. In the [only comparison](link-emulation.md#netem-with-the-same-semantics), of 157 requests, the first token's p99 was 2,552 ms on netem and 1,548 ms on TUN.
Commit b8eac97 precedes three small fixes of 0.7.0, for slow commits, renamed etcd endpoints and tool calls. That release's other commits are earlier. Rows without a commit belong to the [baseline](benchmark.md#the-baseline).
The figures need steady cores: several [replaced runs](benchmark.md#replaced-runs), mostly on contended machines, were far worse and violated P4.
[testbed.md](../docs/testbed.md) defines the figures and the [peers' configurations](../docs/testbed.md#peers).

## Peak load with a reclaim

`realistic.toml`: 1x is 300 requests/s, and 15% of the homes lose their power within a minute.

|Router|SLO capacity|
|---|---|
|hearthline 0.6.0|1.3x; misses at 1.5x|
|hearthline 0.7.0|1.7x; misses at 1.9x|
|haproxy|0.6x; misses at 0.75x|
|sglang-router|Below 0.25x|
|sparrow|Below 0.25x|

|Router|Load|Runs|Clean|During the reclaim|After it|Refused|Cut|First token p99|Per token p99|Router CPU per request|Violations|
|---|---|---|---|---|---|---|---|---|---|---|---|
|hearthline 0.6.0|1x|1|99.74%|99.62%|99.80%|0.00%|0.088%|668 ms|22.9 ms|8.01 ms|0|
|hearthline 0.6.0|1.3x|1|99.55%|99.38%|99.60%|0.00%|0.127%|730 ms|28.2 ms|7.06 ms|0|
|hearthline 0.6.0|1.5x|1|99.05%|99.07%|98.89%|0.194%|0.124%|774 ms|32.1 ms|7.76 ms|0|
|hearthline 0.7.0|1x|3|99.87% (99.86% to 99.88%)|99.78% (99.74% to 99.80%)|99.92% (99.91% to 99.94%)|0.00%|0.044% (0.040% to 0.056%)|703 ms (695 ms to 704 ms)|22.4 ms (22.2 ms to 22.6 ms)|4.88 ms (4.53 ms to 5.07 ms)|0|
|hearthline 0.7.0|1.7x|1|99.56%|99.46%|99.56%|0.00%|0.123%|746 ms|32.3 ms|5.73 ms|0|
|hearthline 0.7.0|1.9x|1|95.95%|97.40%|93.84%|3.09%|0.146%|789 ms|34.2 ms|5.63 ms|0|
|haproxy|0.5x|1|99.14%|99.17%|99.12%|0.00%|0.063%|662 ms|23.2 ms|10.6 ms|1 P4 late_start|
|haproxy|0.6x|1|99.08%|99.05%|99.05%|0.00%|0.063%|717 ms|24.9 ms|9.56 ms|0|
|haproxy|0.75x|1|98.87%|98.75%|98.85%|0.00%|0.070%|832 ms|27.6 ms|9.19 ms|0|
|haproxy|1x|1|98.41%|98.39%|98.22%|0.00%|0.111%|914 ms|33.7 ms|7.94 ms|2 P4 late_start|
|sglang-router|0.25x|1|89.50%|89.47%|89.45%|0.00%|0.067%|2,587 ms|21.4 ms|16.8 ms|0|
|sglang-router|1x|1|88.44%|88.23%|88.32%|0.00%|0.106%|2,527 ms|34.2 ms|10.3 ms|0|
|sparrow|0.25x|1|83.74%|82.74%|84.28%|0.00%|0.302%|3,208 ms|44.6 ms|15.1 ms|0|
|sparrow|1x|1|79.26%|79.59%|78.36%|0.00%|0.326%|3,280 ms|57.6 ms|8.9 ms|609 P4 late_start, 10 P4 no_reply|

Commits: b8eac97 (hearthline 0.7.0).
Seeds: 9101, 9102, 9103.

## Shared system prompts

`assistants.toml`: each of 20 tenants has a system prompt of 1,000 to 8,000 tokens. `assistants` has 200 homes, and `assistants-small` 100.

|Case|Router|Load|Runs|Clean|During the reclaim|After it|Refused|Cached|First token p99|Violations|
|---|---|---|---|---|---|---|---|---|---|---|
|assistants|hearthline unreleased|1.2x|1|97.89%|97.22%|98.03%|0.502%|86.74%|905 ms|0|
|assistants-small|haproxy|1.2x|1|42.26%|41.80%|43.83%|20.88%|80.31%|6,282 ms|898 P4 late_start|
|assistants-small|sglang-router|1.2x|1|65.27%|65.65%|69.18%|0.00%|79.01%|89,838 ms|20 P2 duplicate_generation, 3,089 P4 late_start|
|assistants-small|hearthline unreleased, simulated|1.2x|1|98.18%|97.50%|99.16%|0.640%|86.57%|789 ms|0|

Commits: 90cef72 (hearthline unreleased, hearthline unreleased, simulated).
Seeds: 9101.

## Agent loops

`agents.toml` on 100 homes: quick turns on contexts of up to 22,000 tokens, beside chat and long answers. A loop whose home loses its power must compute its context again.

|Router|Load|Runs|Clean|Busiest loops: clean|Busiest loops: first token p99|Refused|Cached|Violations|
|---|---|---|---|---|---|---|---|---|
|hearthline unreleased|1x|1|99.39%|99.28%|726 ms|0.00%|85.99%|0|
|haproxy|1x|1|56.94%|44.73%|8,255 ms|0.022%|56.49%|238 P4 late_start|
|sglang-router|1x|1|68.49%|47.33%|46,197 ms|0.00%|81.51%|2,247 P4 late_start|
|hearthline unreleased, simulated|1x|1|99.30%|99.31%|706 ms|0.00%|86.17%|0|

Commits: 90cef72 (hearthline unreleased, hearthline unreleased, simulated).
Seeds: 9101.

## Energy

`realistic.toml` on 100 homes, with and without [`save_energy`](../docs/placement.md#energy). The energy is above idle, by the scenario's watts; no GPU was measured.

|Case|Router|Load|Runs|Energy per request|Clean|First token p50|First token p99|Per token p99|Violations|
|---|---|---|---|---|---|---|---|---|---|
|save-energy|hearthline unreleased, simulated|0.3x|1|199 J|99.78%|193 ms|699 ms|20.2 ms|0|
|save-energy|hearthline unreleased, simulated|1x|1|202 J|99.71%|217 ms|724 ms|25 ms|0|
|default-energy|hearthline unreleased, simulated|0.3x|1|492 J|99.78%|204 ms|687 ms|17 ms|0|
|default-energy|hearthline unreleased, simulated|1x|1|364 J|99.90%|270 ms|700 ms|22.8 ms|0|

Commits: 90cef72 (hearthline unreleased, simulated).
Seeds: 9101.

## Conversations

`conversations.toml`: 1x is 60 requests/s. Many first prompts are too long for any GPU to start in
800 ms, so compare Clean with Feasible. "Accepted and on time" uses each router's own deadline.

|Router|Load|Runs|Clean|Feasible|Long follow-ups|Refused|Accepted and on time|Cached|First token mean|First token p99|Per token p99|Violations|
|---|---|---|---|---|---|---|---|---|---|---|---|---|
|hearthline 0.6.0|1x|1|49.13%|71.75%|24.86%|0.00%|99.84%|9.81%|1,081 ms|3,292 ms|72.1 ms|0|
|hearthline 0.7.0|1x|1|66.62%|71.75%|69.42%|0.00%|99.91%|16.11%|1,189 ms|5,461 ms|24.9 ms|0|
|hearthline 0.7.0|2x|1|60.87%|72.06%|40.68%|0.005%|99.85%|10.07%|1,480 ms|6,160 ms|46 ms|0|
|haproxy|1x|1|56.61%|71.75%|2.06%|0.00%|86.67%|0.602%|1,298 ms|5,880 ms|17.4 ms|0|
|sglang-router|1x|1|48.00%|71.75%|60.14%|0.00%|74.40%|18.15%|1,582 ms|9,284 ms|32.8 ms|6 P4 late_start|
|hearthline 0.6.0, simulated|2x|1|38.76%|72.06%|10.10%|5.43%|90.95%|5.99%|1,431 ms|4,354 ms|85.9 ms|0|

Commits: b8eac97 (hearthline 0.7.0).
Seeds: 9101.

## Cache size and engine

The conversations above have a cache of 250,000 tokens for each GPU. `small-cache` has 65,536, and `large-cache` 1,000,000.
`llama-conversations` has 100 homes with `llama-server.toml`'s engines: four slots, each of which caches only its last prompt.

Buy memory for at least 250,000 tokens: with a quarter of that, only a third as many long follow-ups start in 800 ms.
A larger cache helps long follow-ups further, but adds little overall. Prefer an engine like vLLM, because llama-server has nearly always overwritten a conversation before its next turn.

|Case|Router|Load|Runs|Clean|Feasible|Long follow-ups|Refused|Accepted and on time|Cached|First token mean|First token p99|Per token p99|Violations|
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
|small-cache|hearthline 0.7.0|1x|1|60.76%|71.75%|22.91%|0.00%|99.89%|4.85%|1,363 ms|5,953 ms|27.6 ms|0|
|large-cache|hearthline 0.7.0|1x|1|68.25%|71.75%|83.73%|0.00%|99.98%|21.12%|1,158 ms|5,726 ms|26.6 ms|0|
|llama-conversations|hearthline unreleased, simulated|1x|1|59.80%|71.86%|10.53%|0.00%|99.85%|1.87%|1,413 ms|5,617 ms|27.4 ms|0|

Commits: ee126e6 (hearthline 0.7.0), 90cef72 (hearthline unreleased, simulated).
Seeds: 9101.

## Variants of the peak load

`llama` is `llama-server.toml` on 100 homes: the peak load on llama-server's default of four slots.

|Router|Load|Runs|Clean|During the reclaim|After it|Refused|Cut|First token p99|Per token p99|Router CPU per request|Violations|
|---|---|---|---|---|---|---|---|---|---|---|---|
|hearthline unreleased, simulated|1x|1|99.84%|99.68%|99.97%|0.00%|0.059%|707 ms|24.9 ms||0|

Commits: 90cef72 (hearthline unreleased, simulated).
Seeds: 9101.

## A light tenant beside heavy ones

`heavy-tenants.toml`: floods of long prompts, of requests and of long answers, one at a time.

|Router|Load|Runs|Light: clean|Light: refused|Light: per token p99|Light: slots held|All: output tokens|Busy reply p99|Violations|
|---|---|---|---|---|---|---|---|---|---|
|hearthline 0.7.0|1x|1|99.72%|0.00%|40.4 ms|1.90%|101,363.0/s|64.6 ms|0|
|hearthline 0.6.0, simulated|1x|1|90.21%|7.18%|88.2 ms|1.94%|104,273.4/s|130 ms|0|

Commits: b8eac97 (hearthline 0.7.0).
Seeds: 9101.

## Flapping budgets

`flapping.toml`: 40% of the homes lose their power for 3 s in every 6.

|Router|Load|Runs|Clean|Refused|Cut|Violations|
|---|---|---|---|---|---|---|
|hearthline 0.7.0|1x|1|98.98%|0.00%|0.022%|0|
|hearthline 0.6.0, simulated|1x|1|92.24%|0.00%|6.88%|0|

Commits: b8eac97 (hearthline 0.7.0).
Seeds: 9101.

## Flex work beside chat

`flex.toml`: chat at 1x, and more flex work of the same lengths than the fleet can serve.
`flex-documents.toml`: chat at 1x, a reclaim, and about 5,000 documents of 1,000 to 30,000 tokens.

|Case|Router|Load|Runs|Chat: clean|Chat: per token p99|All output tokens|Flex: output tokens|Flex: refused|Flex: GPU time|Flex: wasted|Violations|
|---|---|---|---|---|---|---|---|---|---|---|---|
|flex|hearthline 0.7.0|1x|1|99.56%|26.9 ms|109,858.0/s|43,265.0/s|0.00%|62.67%|0.006%|0|
|flex-documents|hearthline 0.7.0|1x|1|99.57%|31.2 ms|73,186.0/s|6,911.0/s|0.00%|53.55%|6.03%|0|

Commits: b8eac97 (hearthline 0.7.0).
Seeds: 9101.

## One URL for seven metros

`one-url.toml`: the same homes in seven unequal metros with 15 routers. All traffic enters at the smallest, through HAProxy.
In `own-urls`, each metro receives its own share. At 1.7x, HAProxy waited for a core up to 62% of the time and routers up to 42%,
the probable cause of the misses and violations. [fleet.md](../docs/fleet.md) has later runs.

|Case|Router|Load|Runs|Clean|During the reclaim|After it|Refused|Cut|First token p99|Per token p99|Router CPU per request|Violations|
|---|---|---|---|---|---|---|---|---|---|---|---|---|
|one-url|hearthline 0.7.0|1x|1|99.58%|99.49%|99.63%|0.00%|0.050%|755 ms|22.1 ms|10.8 ms|0|
|one-url|hearthline 0.7.0|1.7x|1|91.37%|91.04%|91.36%|3.26%|0.114%|1,089 ms|30.6 ms|8.93 ms|5 P4 late_busy, 24 P4 late_start|
|own-urls|hearthline 0.7.0|1x|1|99.75%|99.64%|99.86%|0.00%|0.109%|718 ms|21.9 ms|9.12 ms|0|

Commits: 1a9051e (hearthline 0.7.0), eab84d2 (hearthline 0.7.0).
Seeds: 9101.

## Ideal engines

Here engines have exactly their configured, constant rates. `reference.toml` at 2x is near saturation.
`herding.toml` sends 400 requests at once to 150 routers.

|Case|Router|Load|Runs|Clean|During the reclaim|After it|Refused|Cut|First token p99|Per token p99|Router CPU per request|Violations|
|---|---|---|---|---|---|---|---|---|---|---|---|---|
|reference|hearthline 0.6.0|2x|1|98.77%|98.75%|97.58%|0.895%|0.269%|694 ms|33.6 ms|6.63 ms|0|
|reference|hearthline 0.7.0|2x|1|97.36%|97.46%|94.17%|2.34%|0.249%|645 ms|32.6 ms|4.71 ms|0|
|herding|hearthline 0.6.0|1x|1|99.85%|100.00%|99.84%|0.00%|0.00%|739 ms|18.2 ms|134 ms|0|
|herding|hearthline 0.7.0|1x|1|99.47%|100.00%|99.43%|0.00%|0.00%|757 ms|15.1 ms|104 ms|0|

Commits: b8eac97 (hearthline 0.7.0), 86fcbed (hearthline 0.7.0).
Seeds: 1, 9101.

## Three releases

`reference.toml`, alternately on one machine. Each release ran in its own testbed, so the columns are those that all three report.
Against 0.6.0, release 0.7.0 restarts fewer streams and uses less CPU, but its p99 times are longer.

|Router|Load|Runs|First token within 800 ms|Restarted|First token p50|First token p99|Per token p99|Router CPU per request|Violations|
|---|---|---|---|---|---|---|---|---|---|
|hearthline 0.1.0|1x|3|99.60% (99.60% to 99.63%)|0.116% (0.100% to 0.124%)|207 ms (204 ms to 207 ms)|670 ms (662 ms to 673 ms)|19.5 ms (18.8 ms to 20.3 ms)|7.91 ms (7.86 ms to 8.03 ms)|0|
|hearthline 0.6.0|1x|3|99.97% (99.96% to 99.98%)|0.204% (0.154% to 0.212%)|257 ms (243 ms to 277 ms)|501 ms (500 ms to 504 ms)|20.3 ms (19.9 ms to 20.7 ms)|7.3 ms (6.66 ms to 8.56 ms)|0|
|hearthline 0.7.0|1x|3|99.96% (99.94% to 99.97%)|0.060% (0.046% to 0.067%)|208 ms (202 ms to 210 ms)|607 ms (606 ms to 608 ms)|24.4 ms|4.43 ms (4.31 ms to 4.58 ms)|0|

Commits: 474450e (hearthline 0.1.0), 6a48a01 (hearthline 0.6.0), b8eac97 (hearthline 0.7.0).
Seeds: 9101, 9102, 9103.

## What a router cost at commit adb08ee7

"This release" is that commit, between 0.8.0 and 0.9.0.

Plan for 120 requests/s for each router core. That leaves room for another router's streams, and for chunks 100 ms apart.
The journal's replicas [cost about as much](../docs/journal.md). The goals of 0.4 of release 0.8.0's server CPU time, and of 600 streams/s on a core, are both missed.

The figures are from a Xeon VM, with Python 3.11.7 built without PGO. Debian's Python needs 5% less CPU time. The links and the journal use TLS, and the API does not.
The model has no price and no tokenizer, which add about 6%.

### One router

Each variant has one etcd replica and 400 emulated homes, and no request has a key. They run at once and swap cores.

```sh
scripts/core-benchmark .venv/bin/python:60 .venv/bin/python:60:250 OLD_VENV/bin/python:60
```

| CPU ms per request at 60/s, in three runs | Chunk interval | Router | Journal |
|---|---|---|---|
| This release | 100 ms | 4.69, 4.79, 4.69 | 1.72, 1.61, 1.62 |
| | 250 ms | 4.22, 4.36, 4.32 | 1.60, 1.75, 1.70 |
| Release 0.8.0 | 250 ms | 4.41, 4.49, 4.45 | 5.07, 5.16, 5.15 |

A core serves about 400 requests/s. A busy router costs less for each request, because it sends fewer chunks and its code stays in the CPU's caches.

| Offered/s, one run each | 410 | 440 | 470 |
|---|---|---|---|
| This release: CPU ms per served request; refused | 2.48; 5.7% | 2.37; 5.4% | 2.36; 10.3% |
| Release 0.8.0 | 2.49; 7.1% | 2.38; 7.5% | 2.32; 9.5% |

### A whole metro

`scripts/router-benchmark realistic` runs the first 70 s of `realistic.toml` on real agents, with 20 homes in each process, and prints the CPU time of the routers and of all servers.
The cases `realistic-250-ms`, `realistic-entry` and `realistic-sglang-router` change the chunk interval, add an entry with three routers, and replace the routers.

| Three alternating runs on 32 idle EPYC cores | Routers and entries, CPU ms per request | All servers | Clean, % |
|---|---|---|---|
| Release 0.8.0 | 5.87, 6.19, 5.94 | 20.5, 20.5, 20.7 | 99.72, 99.79, 99.76 |
| This release | 6.14, 6.30, 6.14 | 10.7, 10.9, 10.6 | 99.79, 99.78, 99.79 |
| This release with 0.8.0's chunk interval of 250 ms, one run | 5.34 | 9.7 | 99.72 |
| Release 0.8.0 through an entry | 10.00, 9.89, 9.81 | 25.3, 26.0, 25.2 | 99.65, 99.74, 99.65 |
| This release through an entry | 10.20, 9.45, 9.81 | 15.7, 14.3, 14.9 | 99.77, 99.74, 99.69 |

The servers need 0.52 of release 0.8.0's CPU time, 0.47 with equal chunk intervals, and 0.59 through an entry. The median first token comes 24 ms later than with 0.8.0, and the p99 up to 11 ms.

| Two alternating runs on 16 Xeon cores | Routers, CPU ms per request | All servers | Clean |
|---|---|---|---|
| This release | 6.12, 6.16 | 10.06, 10.29 | 99.72, 99.69% |
| sglang-router 0.3.2, with one thread and no journal | 6.96, 7.15 | | 88.68, 88.63% |

So a router needs 0.87 of sglang-router's CPU time, against a goal of 0.4.
