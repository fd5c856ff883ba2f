# The main job and its target

## Problem

"A router for GPUs in homes" can be optimized for many things: utilization, mean latency, router
throughput. Customers were promised one: the first token within 800 ms at p99. We needed a single
figure that cannot be improved by cheating.

## Options

| Figure | How it can be gamed |
|---|---|
| p99 first-token time of completed requests | Refuse or drop the slow ones. |
| Share of accepted requests that are on time | Accept less. |
| Goodput in requests per second | Ignores that a late stream is a broken promise. |
| Share of **offered** streaming requests that start within 800 ms **and** complete | Restart streams freely, since the first attempt's token counts. |

## Decision

The last one, `ttft_800_share`, measured from the scheduled arrival of an open-loop load, with 2% gray
links and a 15% reclaim in force. A busy reply is a miss. Its one loophole is closed by always
publishing the share of restarted streams beside it. **SLO capacity** is the highest load at which the
share is still 99%.

The main job is therefore: a stock OpenAI client streams a chat completion from a home GPU. The
reference metro has 400 homes, 5 routers and 300 requests/s at 1x, a thirtieth of the fleet. The target
is an SLO capacity of 2x, and twice that of the best other router on the same homes.

The target comes from a model, not a measurement: a discrete-event model without journal or CPU costs
put weighted least connections at about 0.95x, late binding with deadlines at about 2.0x, and the
saturation of the fleet's slots near 2.2x.
