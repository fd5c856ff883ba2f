# Charging calls what they use

## The problem

In 0.9.0 each route estimated its own cost, and new routes forgot to. Independent model-run tests took a router beyond 1 GiB in seven ways ([K1326](bugs/K1326.md) to [K1332](bugs/K1332.md)), and starved other tenants in four ([K1333](bugs/K1333.md) to [K1336](bugs/K1336.md)).

## CPU time

`api/metering.py` wraps each handler's coroutine, and those of the tasks that it starts, and charges the thread's CPU time for each step. The estimates remain only as a call's least charge, because the callbacks of sockets run outside any handler.

| Where the budget is enforced | Result |
|---|---|
| Only at admission, as before | A burst of 64 small bodies passes before any is charged |
| Delay every step of a tenant in debt | Not built. A delayed step can hold a shared slot, or let a call to another router time out, which would mark that router as unreachable |
| Refuse before each large read and each parser | Alone, a request that exceeds the budget by itself would refuse its own next step for ever |
| The same, with one exempt call for each tenant | Chosen. A burst costs the budget's 250 ms and one call |

A query pays 0.2 ms for its first 0.5 ms ([K1782](bugs/K1782.md)). A creation has 6 ms without a charge, which it keeps only if it reaches admission. Charging all of it would refuse a tenant with 300 ordinary requests a second.

### Measurements

`scripts/core-benchmark` ran the commits before and after this change side by side, at 150 requests/s on a shared machine. With seeds 1 to 4, a request's CPU time rose by 4.6%, 1.8%, 1.9% and 1.5%, where equal code agrees within 2%.

`scripts/isolation-benchmark four --duration-s 10` runs four heavy tenants beside a light one. This is one run on that machine:

| The heavy tenants send | Light requests on time | Their p99, ms | Router's memory, MiB | p99 of a heavy tenant's refusal, ms |
|---|---|---|---|---|
| Complex bodies | 99%, with one 429 | 203 | 159 | 692 |
| Images | 100% | 242 | 167 | 792 |
| Token counts, which end in 400 because the fake model has no tokenizer | 100% | 212 | 151 | 9,434 |
| Conversations | 100% | 68 | 152 | None refused |
| Nested items | 99% | 828 | 183 | 895 |

One step still has no bound of 50 ms: a nested body of 1 MiB is parsed in one.

## Memory

Every reply passes `Application.serve_request`, and every wait for a client passes `Channel.wait_until_writable`, so those two charge the bytes. The second runs only while a client is behind.

`memory_budget.py` has the router's one limit. Fixed parts for calls, streams, flex work and batches would have left each under 200 MiB, so they share it, and each tenant may hold of each kind as much as remains free.
A tenant can still queue 500 MiB of flex prompts, because beyond 32 MiB they are read from the journal again before the write that assigns a GPU.

Plain output is charged as it arrives. Reserving its largest size would count 1 MiB for each stream without `max_tokens`, and refuse a router's ordinary load. Output with `logprobs` reserves the mean length of recent answers ([K1780](bugs/K1780.md)), because it can grow by 75 KB a second for each stream.

## Garbage

The known cycles are broken, and `tests/sweep/test_route_resources.py` looks for new ones on every route. A router also collects when its resident memory has grown by 96 MiB since the last collection, from 256 MiB on.
It then calls `malloc_trim`, or freed memory would stay resident and raise that threshold each time.
