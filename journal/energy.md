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

## Why it is a switch

It would be the default if no scenario lost over 0.2 points. With flapping budgets, the clean share falls from 99.22 to 98.82%.
It also more than doubles the reservations of the default search, which asks 1.9 GPUs. The other fault scenarios were not run with it.

On a seed that no tuning had used, the whole scenario with its reclaim gave 202 J and 99.71% at 1x, against 364 J and 99.90%. At 0.3x it gave 199 J against 492, both at 99.78%.
The goal of 200 J at 99.75% is thus narrowly missed on 100 homes.
