# Energy in the cost

## Problem

A GPU with one stream draws nearly its full power, and the cost spreads streams over all GPUs. At the peak load a request takes about 360 J above idle, and at 0.3x about 550 J.
The watts are the scenario's; no GPU was measured. Figures are from the simulator, on 100 homes after the reclaim, seed 1.

## Options

The term is the additional busy time of a GPU times its watts. It applies to prompts of up to 3,000 tokens, and fades with the square of the metro's free slots.

| At 1x | J a request | Clean | Reservations a request |
|---|---|---|---|
| No term | 362 | 99.85% | 2.6 |
| A stream pays an equal part of each decode step | 198 | 99.65% | 4.5 |
| Twice that weight | 185 | 99.30% | 5.4 |
| It pays for the steps in which it is likely to be alone | 195 | 99.71% | 4.7 |
| **That, and a price on a GPU's last slots** | 200 | 99.82% | 4.4 |
| Twice that price, with single reservations and the smaller sample | 208 | 99.77% | 4.2 |

The additional misses were prompts of 4,000 tokens that found the fastest GPUs full. Those GPUs are also the most efficient, so packing competes with such prompts for their slots.
At 0.3x the chosen term gives 192 J and 99.90%.

## A second attempt

Seed 2, whole scenarios. The first version lost 0.4 points with flapping budgets on both seeds.

| | `realistic.toml` at 1x | `flapping.toml` |
|---|---|---|
| Off | 366 J, 99.83% | 291 J, 98.42% |
| The first version | 221 J, 99.59% | 241 J, 98.06% |
| **The term fades with the recent cuts for each home** | 221 J, 99.65% | 292 J, 98.47% |
| And the price of the last slots grows with the square of the GPU's prefill rate. Dropped | 223 J, 99.65% | 291 J, 98.38% |

The goal of 200 J at 99.75% is missed on 100 homes. Seed 9101 gave 202 J and 99.71% with the first version, against 364 J and 99.90%. At 0.3x it gave 199 J against 492, both at 99.78%.
Seed 9206, which no tuning had used, gave 208 J and 99.76% with the final version.

## Why it is a switch

It would be the default if no scenario lost over 0.2 points. Seed 4, one run each:

| Scenario | Clean: off; on | J a request: off; on |
|---|---|---|
| `quarter/gray-links.toml` | 92.32%; **90.89%** | 406; 218 |
| `quarter/router-faults.toml` | 86.90%; **85.88%** | 416; 224 |
| `assistants.toml` at 1.2x, whose prompts are mostly too long for the term | 99.77%; 99.59% | 361; 363 |
| `quarter/overload.toml` | 82.40%; 82.26% | 262; 233 |
| `realistic.toml` at 1.7x | 99.69%; 99.69% | 262; 248 |
| `quarter/herding.toml` | 100%; 100% | 614; 516 |
| `quarter/reclaim.toml` | 99.51%; 99.57% | 328; 222 |
| `quarter/home-faults.toml` | 97.83%; 98.17% | 348; 228 |
| `agents.toml` | 99.09%; 99.45% | 448; 326 |

Two lose a point or more, so it stays off. Packed streams last longer (38 against 31 ms a token at p99), and a router's failure cut 9.5% of them against 8.6%.
It also more than doubles the reservations of the default search, which asks 1.9 GPUs. The journal's faults, flex work and conversations were not run with it.

## The default

A GPU with one stream draws nearly its full power. With `save_energy = true` in each router's file, prompts of up to 3,000 tokens prefer GPUs that already work and are
efficient by their `active_watts`. The preference fades as the metro fills, so capacity stays the same, and while power budgets flap.

It is off by default, because about one more stream in a hundred misses its target while links are gray or routers fail. Searches also take more router CPU, streams are a little slower, and the fastest GPUs get
more of the work. In simulations of the peak load, it lowers the energy above idle from about 365 J a request to between 200 and 220 J.
