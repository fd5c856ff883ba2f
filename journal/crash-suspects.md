# One rule for crash suspects was tried, and rejected

## Problem

Which work may run beside a suspect depends on its crashes and their token positions. That table appears in about 20 files, and has six open issues.
The simpler rule: every suspect runs alone, and crashes on two homes fail it.

## Trial

Commit ba7f45d3 holds the prototype and its simulation, `scripts/crash-rule-trial`. The next commit reverts both.
The prototype changes only `RetryHistory`: it sends every suspect as one of two crashes, and fails it at a crash on a second home.
A node then gives its GPU no other suspect and no new work, but lets running streams finish.

Each home has 12 slots, and gets 20 valid streams of 300 tokens at random times in 40 s. A crashed engine is down for 2 s. The crashes have one of three causes:

- **Unrelated:** three random engines are killed, 5 s apart. No request is at fault.
- **At token 1** or **at token 100:** one further request, of another tenant, crashes each engine on which it reaches that token.

Each row sums seeds 1 to 5. No run had a violation, and both rules failed the crashing request in every run that had one.

| Crashes | Homes | Valid requests | First call refused: table | One rule | Failed with `engine_crashed`: table | One rule | Crashes: table | One rule |
|---|---|---|---|---|---|---|---|---|
| Unrelated | 4 | 400 | 10 | 104 | 0 | 10 | 15 | 15 |
| Unrelated | 16 | 1,600 | 0 | 61 | 0 | 6 | 15 | 15 |
| At token 1 | 4 | 400 | 3 | 112 | 0 | 0 | 10 | 11 |
| At token 1 | 16 | 1,600 | 0 | 25 | 0 | 0 | 10 | 10 |
| At token 100 | 4 | 400 | 3 | 142 | 0 | 0 | 15 | 11 |
| At token 100 | 16 | 1,600 | 0 | 6 | 0 | 0 | 15 | 10 |

The prototype also fails 12 of the 42 passing tests of crash isolation and blame. Some of those only expect the table's count of crashes.

An earlier trial of the same prototype had evenly spaced arrivals, unrelated crashes and one run of each:

| Homes | Requests | First call refused: table | One rule | Failed with `engine_crashed`: table | One rule |
|---|---|---|---|---|---|
| 4 | 80 | 5 | 25 | 0 | 2 |
| 16 | 320 | 0 | 0 | 0 | 2 |
| 40 | 800 | 0 | 0 | 0 | 0 |

## Decision

The table stays. The single rule gives valid requests a final error after two unrelated crashes, which also counts against their tenant.
One crash also makes each of its streams block a GPU, so a fleet of four homes refuses 26 to 36% of its valid requests instead of 1 to 3%.
The single rule gains one thing: it finds a request that crashes engines late in its output after two crashes instead of three.

## Evidence from other requests

A control request shows only that an engine works now, which a crasher's victim does too. Stronger evidence already existed: the verdict on the request that caused a crash.
Routers now share that verdict, and the crash stops counting against the other streams.

| 8 homes, 7 crashing requests, 60 valid ones | Before | After |
|---|---|---|
| Runs in which a valid request got `engine_crashed` | 1 of 120 | 0 of 300 |
| Runs in which one got `fleet_busy` | 2 of 120 | 3 of 300 |

The refusals ended, in 600 runs, once a home's first crash no longer cost it its rank ([K661](bugs/K661.md)).

A stream within its first 32 tokens stays a suspect, because two crashing requests may have shared the crash, and each must fail at its second.
