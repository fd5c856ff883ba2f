# One rule for crash suspects was tried, and rejected

## Problem

Which work may run beside a suspect depends on its crashes and their token positions. That table appears in about 20 files, and has six open issues.
The simpler rule: every suspect runs alone, and crashes on two homes fail it.

## Trial

The prototype changed only `RetryHistory`: it sent every suspect as one of two crashes, which a node isolates, and failed it at a crash on a second home.
In the simulator, every request was valid. Each home had 12 slots and got one 300-token stream every 2 s. Three engines were killed 5 s apart, for 2 s each. One run of each:

| Homes | Requests | First call refused: table | One rule | Failed with `engine_crashed`: table | One rule |
|---|---|---|---|---|---|
| 4 | 80 | 5 | 25 | 0 | 2 |
| 16 | 320 | 0 | 0 | 0 | 2 |
| 40 | 800 | 0 | 0 | 0 | 0 |

## Decision

The table stays. The single rule gives valid requests a final error after two unrelated crashes, which also counts against their tenant.
One crash also makes each of its streams block a GPU, so a small fleet refuses five times as much.
