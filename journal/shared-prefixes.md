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
Adding, removing and drawing a holder take constant time. Ordinary misses make enough copies, so nothing replicates a prefix on purpose.

| Assistants at 1.2x, after the reclaim | Clean | Reservations a request |
|---|---|---|
| One holder | 95.8% | 7.6 |
| Every holder | 99.73% | 3.3 |
| And a smaller first sample once 16 GPUs hold the prefix | 99.78% | 3.2 |

The index drops a GPU when its link closes, because the agent lists its caches on each new link. Before, the entries of departed homes stayed for ever.

### The goal of 99% at 1.2x is not met

Those rows are a steady state on the tuning seed. On a new seed, the whole scenario had 98.2% in the simulator (100 homes), and 97.9% on real processes (200 homes). A disk stall caused 0.5 points of the latter.

The GPUs that hold the largest tenant's prompt fill up, while slow ones stand idle. A slow GPU cannot become a holder: it needs 1.7 to 2 s for 5,000 tokens, and the default deadline is 1.6 s.
A prototype gave a prompt whose prefix has three or more holders a default deadline of 0.2 s plus its tokens at 2,000 a second. That seed then had 98.96% (98.4% during the reclaim), and refusals fell from 0.64 to 0.05%.
It was not adopted yet, because the default deadlines are part of the API. Computing a popular prefix on idle GPUs as flex work would need no such change, and was not tried.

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
