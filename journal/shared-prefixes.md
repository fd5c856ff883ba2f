# Shared system prompts and agent loops

## Problem

No scenario shared a prefix between conversations, or had quick turns. With `assistants.toml` and `agents.toml`, the placement of release 0.8.0 missed 99% by far, while most slots were free.
Figures are from the simulator on 100 homes, one run each, unless stated. Their parameters were fixed before any change to the router.

| Baseline, seed 1 | Clean | First token p99 |
|---|---|---|
| Assistants at 1x; 1.2x | 96.2%; 95.6% | 2.3 s; 2.6 s |
| Agents: all; the busiest loops | 98.3%; 97.1% | 2.2 s; 3.4 s |

## Every holder of a prefix

The index knew only the last GPU that had computed a prefix, so all others ranked as uncached. It now has a list for each fingerprint, and each GPU keeps its position in that list.
Adding, removing and drawing a holder take constant time.

| Assistants at 1.2x, after the reclaim | Clean | Reservations a request |
|---|---|---|
| One holder | 95.8% | 7.6 |
| Every holder | 99.73% | 3.3 |
| And a smaller first sample once 16 GPUs hold the prefix | 99.78% | 3.2 |

The index drops a GPU when its link closes, because the agent lists its caches on each new link. Before, the entries of departed homes stayed for ever.

## Copies on idle GPUs

Those rows are a steady state on the tuning seed, and suggested that ordinary misses make enough holders. On a new seed, the whole scenario had 98.2% in the simulator, and 97.9% on real processes (200 homes).

The GPUs that hold the largest tenant's prompt fill up, while slow ones stand idle. A slow GPU cannot become a holder: it needs 1.7 to 2 s for 5,000 tokens, and the default deadline is 1.6 s.

| Assistants at 1.2x: clean (during the reclaim) | Seed 9101 | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|---|
| Neither | 98.95% (98.81%) | 98.47% (98.16%) | 99.44% (98.88%) | 99.17% (98.19%) |
| A prompt whose prefix has three holders gets a default deadline of 0.2 s plus its tokens at 2,000 a second | 98.95% (98.44%) | 98.88% (98.05%) | 99.66% (99.51%) | |
| Copies while the holders are 30 to 50% full | 99.65% (99.29%) | 99.50% (99.39%) | 99.74% (99.51%) | 99.77% (99.66%) |
| **Copies while they are 75% full** | 99.66% (99.44%) | 99.36% (99.09%) | | 99.74% (99.59%) |

The longer deadline turns refusals into late streams, one for each new holder, and changes the API. A copy costs no client anything, and removed every refusal.
Seed 9206, which no tuning had used, gave 99.50%: 99.26% during the reclaim, and 99.61% after it.

The lower threshold drew agent loops to slow GPUs. On seeds 4 and 5, `agents.toml` had 99.46 and 99.41% without copies, 99.09 and 99.46% at 50%, and 99.48 and 99.32% at 75%. Its time per token at p99 was 25, 29 and 26 ms.
`realistic.toml` at 1.7x and `conversations.toml` gave the same figures with and without copies.

The price is energy: assistants take 360 J a request instead of 285, because the slow GPUs now work. That is the figure of `realistic.toml`.

| Decision | Reason |
|---|---|
| A completion starts a copy | An engine has computed that text without a crash, and the router keeps no text for later |
| Only whole leading system messages, whose end has three holders | A conversation that has moved twice also has three holders. So few-shot turns and a system message with a varying end are not copied |
| No `store: false` request | The copy would outlive it |
| Flex priority, on a GPU without any work | It takes no share, and an interactive prefill interrupts it |
| A crash counts as a quarter, and stops the tenant's copies | A copy has no second try that would prove its guilt, and each completion could start another |
| The router records the new holder itself | Nodes announce no flex work. The first request there announces it to all routers, so the protocol is unchanged |

No copy has run on a real engine.

## Real processes

Seeds that no tuning had used, one run each, beside other work on the same machine and disk.

| Run | Clean | During the reclaim | After it | Busiest loops |
|---|---|---|---|---|
| Agents, 400 homes on 16 cores, seed 9201, before copies existed | 99.26% | 98.73% | 99.84% | 99.04% |
| Assistants at 1.2x, 400 homes on 16 cores, seed 9203, copies at 50% | 98.43% | 96.32% | 99.72% | |
| Assistants at 1.2x, 100 homes, seed 9205, copies at 75%. **Invalid:** other work saturated the cores for a quarter of the run | 98.91% | 98.82% | 98.78% | |

The agents meet 98.5% for the busiest loops, and miss 99.4% overall. The reclaim cut 0.15% of the streams.

On 400 homes, the assistants miss 99% during the reclaim. Commits were slow from 78 to 98 s, for up to 2.2 s, and 85% of the slowest first tokens had a key. The other seconds of the reclaim were 99.6% clean.
The shared disk is the likely cause, but it was not traced, and no valid run has repeated it.

## Agent loops

The index alone changed little. A log of each late turn showed a cascade. A turn that its GPU declined computed 10,000 tokens elsewhere, for 3 s, and that GPU then declined its own loops' turns.
The loops also gathered on the fastest GPUs, where long answers and chat filled the slots.

| Seed 2, 70 s, in which a reclaim takes 17% of the loops' caches | Clean | Busiest loops |
|---|---|---|
| Only the index | 97.97% | 96.95% |
| Alone: a turn may use its GPU's reserves | 98.45% | 97.37% |
| Alone: a price on a prefill, in proportion to the GPU's follow-ups a second | 98.98% | 99.04% |
| Both, with a steeper price beyond 0.6 s, and a first round that asks only the holder. Reservations fall from 4.8 to 1.7 | 98.96% | 98.92% |
| And a price on the GPU's last slots. Seed 1 rises from 99.40 to 99.68% | 99.09% | 97.79% |
| And a request follows a long prefill of its prefix | 99.16% | 97.97% |

The busiest loops' figure depends on whose GPUs the reclaim takes, so it is noisy. Of the last row's 38 misses, 22 had lost their GPU, and 8 arrived during the prefill that replaced it.
The testbed's load is open-loop, so a turn can arrive before the previous one has been answered. Real loops wait, but parallel questions on one new document behave the same.

On a seed that no tuning had used, the whole scenario gave 99.37% on 200 homes, with 99.30% for the busiest loops.
`conversations.toml` had 66.5 and 66.0% on two seeds, with 66 and 74% of its long follow-ups. One run before these changes had 67.6% and 74%, so a loss of up to a point is possible.

Routers count the follow-ups from the `Cached` messages, which every router of the metro receives. So the rate is exact and costs no message.

## What failed

- **Three times the price on prefills.** The loops had 99.1%, but chat prompts of 4,000 tokens lost the fast GPUs, and the total fell to 98.89%. Hence the steeper part begins at 0.6 s.
- **Letting a cached turn queue behind a long prefill with the ordinary safety factor** gained 0.1 points, which is a tie.
- **Admitting a cached turn without regard to pacing** gained 0.2 points. It would let one tenant's turns stall another's streams, so it was dropped.

## Fewer reservations for easy requests

A reservation costs a router about 150 µs. The first round now asks one GPU if that fails with a probability under 15%, and its sample grows with the square of the prompt's length.

| | Reservations a request | Clean | First token p50 |
|---|---|---|---|
| `realistic.toml` at 1x, after the reclaim: before; after | 2.6; 1.9 | 99.85%; 99.85% | 259; 282 ms |
| Bursts: before; after | 2.5; 1.8 | 100%; 100% | 338; 340 ms |

While every link turned gray, single reservations raised the refusals to 4.2%, against a limit of 2.5%. A router that has just seen links turn gray or heal therefore asks two.
