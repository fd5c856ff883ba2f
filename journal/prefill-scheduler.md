# The agent's prefill scheduler

## Problem

The agent handed every grant to the engine and assumed arrival order and one constant rate. llama-server prefills by slot
index, a token costs more the deeper it lies, and a prefill stalls every stream. With that agent and the old search,
`conversations.toml` started 25% of long follow-ups within 800 ms, and its p99 time per token was 72 ms. The scheduler alone
gave 34% and 42 ms, on 100 homes instead of 400. The rest of the [result](../docs/homes.md#cache-size-and-engine) comes from the router's cost.
Figures are simulated unless they say otherwise.

## Learning durations

A Kalman filter fits an overhead, a restore cost and a piecewise linear curve. The table has the mean logarithmic error of a
prediction for 4,000 tokens, over 60 synthetic engines with noise of 14%.

| | Steady | 10 samples after a threefold slowdown | 10 after its end |
|---|---|---|---|
| A constant drift of the common factor | -0.01 ± 0.03 | -0.41 | +0.08 |
| **Residuals of one sign add drift** | -0.01 ± 0.02 | -0.03 | -0.01 |

The learned error was first unbounded. After 300 arbitrary samples and 300 exact ones, 31 of 40 filters were still over 10% off,
because a large error makes every sample look like noise. Bounding it left 13, and letting a large error loosen the weights left none.

A deadline margin of twice the learned error, where that exceeds 20%, was dropped. On the llama-server variant (100 homes, two seeds)
it raised on-time starts from 98.1 to 98.2%, and lowered long follow-ups from 57 to 48%. Its late starts probably come from saving
a displaced conversation, which has a heavy tail and which the agent does not predict.

## Pacing

A prefill waits once, before it starts, and is never cancelled for pacing. At first the feasibility test ignored the stream that the
new request would become. The overtaken prefill then had to resume at once, and stalled that stream.

| One run each | Light tenant's p99 per token beside 8,000-token prompts, 12 homes | Conversations at 2x, 100 homes: clean / feasible |
|---|---|---|
| Only granted requests count as future streams | 70 ms | 0.856 |
| That, and a long prefill's delay has a margin of 20% | 106 ms | |
| Every queued request counts | 63 ms | |
| **Both** | 50 ms | 0.838 |

Pacing also costs a burst on a cold fleet about 0.8 points within 800 ms (100 requests, six seeds).

## What failed

- **Strictly one long prefill.** On a real llama-server on a CPU every prefill misses 800 ms, so a client that allowed 500 s was refused
  beside a free slot. A second one is now accepted if it needs at most a third of its time.
- **Checking a grant only on arrival.** It can now wait in the agent, and one started after 1.4 s behind flex work that ignored its cancel.
  A request that has no engine call at its deadline is rejected, and moves.
- **Taking an unexpected cache miss for a stall.** A GPU learns its cache's size from its first eviction. The router moved those requests:
  with 65,536 cache tokens, 157 requests moved and 99.29% were on time. Allowing for a miss gave 18 and 99.94%.
- **A cost for the square of the wait,** to shorten the slowest first tokens. Over four seeds on 100 homes, one setting took p99 from 5.6 to 5.0 s
  and long follow-ups from 67 to 65%. Another gave 5.7 s and 68%.
- **At most 8 s of flex prefill in a GPU's unfinished requests.** Documents decode slowly between each other's prefills, so a cut loses up to
  a minute of work. In `flex-documents.toml` on 40 simulated homes (two seeds), the limit lowered the whole batch's waste from 3.7 to 5.0% to about 2%,
  but smaller decode batches raised its GPU time by 6 to 8%.

## On a real engine

llama-server b9222 ran SmolLM2-135M on two threads of an overloaded machine, with batches of 64 tokens and the target raised to 5 s.
A short request overtook a prefill of 1,230 tokens three times, and started after 1.3 to 2.0 s. The long one took 25 to 32 s. Its resubmissions
computed 910, 910 and 654 tokens, and reported `cached_tokens` of 0. Of 14 conversations, two recent ones hit the cache and started in about
1 s. The two oldest missed, and the agent learned a size of 5,856 tokens.

`test_real_homes.py` repeats this with production settings. After an overtaking, llama-server computed only 1,137 of 2,033 tokens again. The usage
equalled that of an undisturbed request, and the learned rate stayed within 10%. A follow-up computed 20 tokens after a first turn of 1,035. Ollama reuses its cache too, but cannot cancel a prefill.
A scripted engine showed one error: after an expected hit had missed, the resubmission reported its own 2,048 tokens as cached. The count is now limited to the estimate at the first cancel.

## The resulting rules and bounds

Engines do not keep the order of prefills, so the agent submits one at a time, the earliest due first. A request is due 800 ms after its arrival if that is feasible, and otherwise at its deadline.
A GPU offers a slot only if the request, and each one that it overtakes, will be on time. To let a short prompt overtake, the agent may cancel a long prefill and
resubmit it later, except on Ollama. Where due times allow, it also spaces prefills so that running streams keep a mean of 55 ms a token.

The agent learns each GPU's rates and cache size from finished requests, and starts afresh after a restart.
A slowdown of 1.5 times or more is forgotten 20 s after the last request that showed it, not counting time in prefills. The stall timeout still allows for it.
A slowdown of prefills applies only to the tenants whose requests have shown it in the last 25 s, unless they are more than three. All flex work counts as one tenant.

In one run each of `hearthline simulate scenarios/conversations.toml --seed 11`, caches of 65,536, 250,000 and 1,000,000 tokens started 23%, 65% and 85% of the long
follow-ups within 800 ms. llama-server caches only one conversation for each slot, so prefer vLLM for conversations.

A node holds a slot for 2 s while it waits for a grant. It queues up to 64 reservations and remembers 4,096 prefixes for each GPU.
It stops an attempt that no router has held for 10 s. A router without its journal counts as a holder only while the agent hears from every router of that metro.
