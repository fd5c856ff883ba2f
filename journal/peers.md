# Giving each peer its best configuration

A win over a badly configured peer means nothing, so each one was tuned on the real bench first.

**Method.** `hearthline bench --homes-per-process 25`, TUN links, on a quarter of the reference
metro: 100 homes, 5 proxies, 75 requests/s at 1x, 40 s with 8 s of warm-up, and a 15% reclaim from
second 12 to 32. Each figure is one run of about 2,400 requests at 1x, with three or four runs at a time
on a busy shared machine. Runs that differed only in threads or packing were 2 points apart for
sglang-router and 0.2 for HAProxy, so smaller differences mean little. These figures chose configurations; they are not the
published comparison. "Share" is the share of first tokens within 800 ms.

## HAProxy

| Configuration | Share, 1x, seed 1 | 1x, seed 2 | 1.5x, seed 1 |
|---|---|---|---|
| One backend, `balance leastconn`, `weight` by prefill rate | 83.9% | | |
| A backend for each prefill rate, lowest (connections per server + 1) / rate | 98.0% | 96.5% | 93.4% |
| The same, with the square root of the rate | | | 90.8% |
| The same, with `timeout check 200ms` to exclude gray links | 97.4% | | |
| Avoid GPUs whose prefill of the body exceeds 0.3 s | | 96.7% | |
| **Avoid those that exceed 0.4 s (chosen)** | 98.6% (with the check timeout) | 96.8% | 95.6% |
| The same, with the square root of the rate | | | 96.0% |
| Avoid those that exceed 0.55 s | 98.3% | 97.4% | 95.3% |

The obvious configuration is 14 points worse than the policy that it seems to express. HAProxy gives
an idle server the sort key 0 whatever its weight, and one instance of five sees most servers as idle,
so it deals requests to slow and fast GPUs alike. The frontend now does the weighting itself, with
`be_conn` and `nbsrv`. The body-size rule goes beyond weighted least connections, but it is plain
configuration that an operator could write, and it never lost. Thresholds of 0.4 s and 0.55 s tie.

What did not help:

- A short check timeout gained nothing here, and would mark every server down if all links were gray.
- A retry cannot leave its backend. A `backup` server that led back to the frontend was never used:
  HAProxy 2.6 retried the same server three times and marked it down only after the final response.

`option http-no-delay` is needed, or the kernel holds tokens back (seen in an earlier prototype). `tune.bufsize` must hold a whole
prompt, or the request is not retried.

## sglang-router 0.3.2

| Configuration | Threads | Share, 1x | CPU ms a request |
|---|---|---|---|
| `round_robin` | 1 | 67.6% | 14.6 |
| `power_of_two` | 1 | 63.7% | 15.1 |
| `power_of_two`, with a `/get_load` endpoint on the engines, polled every second | 1 | 79.6% | 14.8 |
| `cache_aware`, thresholds 0 and 1.0 (always the least loaded) | default (32 cores) | 89.2% | 25.6 |
| The same, engines listed fastest first | 1 | 88.1% | 14.8 |
| `cache_aware`, default thresholds | 2 | 89.7% | 21.9 |
| **`cache_aware`, default thresholds (chosen)** | 1 | 87.8% | 11.9 |
| Thresholds 0 and 1.0, without the GPUs below 3,000 tokens/s | 1 | 91.5% | 14.5 |
| Thresholds 0 and 1.0, without the GPUs below 3,800 tokens/s | 1 | 93.7% | 14.3 |

The two threshold settings tie, and the defaults leave prefix affinity on for multi-turn traffic, which
was not measured. One thread is its cheapest setting in CPU time, the figure on which Hearthline is
compared with it. Leaving out slow GPUs helps at 1x, but it changes the fleet instead of the router, and
still stays below HAProxy.

**It drops `fake_output_tokens` and `user`** when it re-encodes a request. Every answer would have had 64
tokens instead of about 211, which would have flattered it. `metadata` survives, so the load generator
repeats both fields there, for every policy.

## Power without an agent

A proxy must see a reclaim in its health checks, and the home's streams must end within 3 s.

| Option | Verdict |
|---|---|
| A sidecar proxy in each home | Adds a hop to every token. Not built |
| A health server on a second port | sglang-router checks only the worker's own URL. Not built |
| Kill the engine after 2.5 s | Health checks pass until then, and it cannot express a partial cut. Not built |
| **A drain call on the engine, `PUT /slot-limit`** | Chosen. Nothing on the data path, and the engine still knows nothing of power |

## Tuning again on realistic engines

A quarter of `realistic.toml` for 50 s on real processes: about 3,000 scored requests, eight runs at a time on
4 cores each of an otherwise idle VM. A cell is one run's clean share, with a standard error of 0.2 to 0.5 points.
The cost is (connections per server + 1) / rate^e, and a GPU is avoided if the prompt takes it over t seconds.

| HAProxy | Seed 1 | Seed 2 |
|---|---|---|
| As above: five instances with all engines, e = 1, t = 0.4 | 96.1% | 93.1% |
| `maxconn` at the slots; at 40% of them | 95.3%; 95.5% | |
| `maxconn` at the slots and a check timeout of 200 ms, as in all later rows | 95.9% | 92.4% |
| Each instance has its own 25 engines | 97.8% | 92.3% |
| The same, e = 0.5, t = 0.6 | 98.4% | 96.3% |
| One instance with 125 engines, as in all later rows; e = 1, t = 0.4 | 97.8% | 95.3% |
| e = 0.5, t = 0.6 | 98.1% | 96.6% |
| The same, with four times the cost above 0.42 s | 98.3% | 95.6% |
| **The same with e = -0.5 (chosen)** | 99.0% | 96.3% |

Per-server limits gain nothing alone, because an instance sees a fifth of a server's connections. Exact counts
do, so instances now divide the engines. The surprise was the exponent: preferring the *slowest* GPU that is
fast enough keeps the fast ones for long prompts. On the whole metro it took HAProxy from 97.27% to 98.41% at 1x,
from 98.26% to 98.87% at 0.75x, and from 98.91% to 99.14% at 0.5x. Those runs used the published seed, which favours
the peer. The price at 1x is 0.11% cut streams instead of 0.052%, and 34 ms a token instead of 22.

sglang-router had 88.0% with all engines, 88.2% with its own, and 88.6% as one instance. Its instances share no prefix
tree, so the load generator sends each conversation to one instance. Its thresholds were not tuned on conversations.

## How the testbed runs the proxies

| Policy | Routing | Install |
|---|---|---|
| `sparrow` | Hearthline with two blind probes; the first pull wins | Built in |
| `haproxy` | Least connections among the slowest GPUs that are fast enough for the body's size, with `maxconn` at each GPU's slots. Health checks exclude gray links | `apt-get install haproxy` |
| `sglang-router` | `cache_aware`: the engine with the prompt's prefix, or else the least loaded | `pip install '.[peers]'` |

Each proxy instance has one thread, and a conversation stays with one instance. At a reclaim, an engine fails its health check at once, and its streams
are cut after 2.5 to 2.75 s. The proxies have no journal, TLS or authentication, and need homes that accept connections.
They may queue past a deadline, so their runs may exit with 1.
