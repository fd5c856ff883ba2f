# Late refusals and late starts on a busy machine

## Problem

Real runs of 400 homes on half of a 32-core VM broke P4, and some counted as valid: conversations had 4 violations at 1x, and 353 and 4,080 at 2x,
mostly in the warm-up. The VM waited 1,170 and 2,570 s for its host's CPUs, but a probe saw no pause over 0.5 s. The simulator had no violation.
Three such clusters side by side later had none either, with 83 s of steal. The records of the failed runs were not kept, so the causes below are
those of a reproduction.

## Reproduction

Real processes on 4 cores of a busy VM: 100 homes, 2 routers, 3 replicas and conversations at 2x (30 requests/s), half of them with an idempotency key.
Each disturbance lasted 10 s, and the checker was not told of it. Cells count violations of P4 in single runs.

| Disturbance | Before | With the timer | With all changes |
|---|---|---|---|
| Each fsync takes 150 ms | 4 | 0 | 0 |
| All replicas paused for 0.9 s in every 1.9 | 10 | 0 | 0 |
| All agents paused for 1 s in every 2 | 6 | 8 | 1, a late start in a paused agent |
| Routers paused for 0.1 s in every 0.2 | | | 0 |
| Routers paused for 0.2 s in every 0.23 | | 38 | 65 |
| Every process paused for 0.6 s in every 1.1 | 7 | 6 | 29 |
| 24 busy loops | 60 | 38 | 41 |

The last three rows vary more between runs than between versions: an intermediate one had 63, 0 and 54.
No router collected garbage in the two runs whose logs were searched. Page faults and blocking log writes were not isolated.

## Causes in the router

85 of the first run's 97 violations had a key. Such a request is committed before its grant.

| Cause | Change |
|---|---|
| After a slow commit it was accepted, and started up to 1 s past its deadline | A timer refuses it at 0.8 s, or later if its deadline allows. It still runs for its repeat |
| If the loop had once lagged by 50 ms, it got `router_stalled` instead, but only at the commit: after up to 4.9 s | The router is blamed only if stalls took most of the time. A commit within 0.8 s is granted in either case |
| Before a refusal, the key's lookup waited until 0.8 s after the read, and then for several long loop iterations | The wait in the socket and the loop's lag count. `router_stalled` waits for no lookup |
| A search that no home answered ended at 0.8 s, and the reply took two more iterations | It ends earlier by twice the lag |

**What failed:** refusing at 0.8 s whenever the router is stalling, also with a long deadline. Requests that would have started in time
became refusals that the next pause made late: 69 violations with every process paused.

## Causes in the measurement

Promises are checked from second 0, but saturation and the load generator's lag were judged only after the warm-up, and steal not at all.
A separate process now measures the whole run. Its timers alone would not do: beside 24 busy loops none woke even 0.1 s late, because the
scheduler favours a sleeper. So it also records steal and consecutive seconds of saturation. It does not see a single process that is
starved on a machine with idle cores. The checker is unchanged.

The violations beside flex documents coincided with [a flood of polls](flex.md#the-measurement).

## What remains

- A router that is paused across the time of a refusal replies late. The checker allows 0.25 s for that.
- `journal_unavailable` is not timed by the checker. With slow fsync it took up to 2.5 s, and beside 24 busy loops up to 5.5 s.
- With 150 ms for each fsync, 105 to 161 of about 480 requests failed after three tries, against 97 when keyed ones could start late.
