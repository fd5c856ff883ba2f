# Limiting a router's own load

## Problem

The first limiter capped the *rate* of work by the lag of the event loop (30 ms) and of commits (250 ms). It kept 57 to 71% of the goodput at 4 times
the peak, but 8% of the accepted requests were late, and one router that peaked at 278 requests/s served 141 of 525.

Figures are single runs of real processes, with the router alone on one core of a busy VM. That core's speed varied by a factor of 1.7 from second
to second, so small differences mean nothing.

## Causes

- **A request needs about ten iterations of the loop,** and a timer's lag is half an iteration. At the target, iterations lasted 60 ms.
- **A keyed request commits before its grant.** At 250 ms of commit lag it missed its deadline after the search and the commit had been paid for.
- **A rate limit oscillates,** because the lag integrates its error, and a stream's cost arrives for seconds after its admission.
- **141 of 525:** that run's hypervisor withheld cores, and the router got 0.69 of one. Pausing a router for 30% of the time gave the same picture:
  0.67 of a core, 195 requests/s in time, and 86 to 353 admitted in successive seconds. The window served 203 there, none of them late. So the missing
  CPU time explains most of it.

## A window instead of a rate

The limit now applies to the work between admission and commit, so a slower core admits less at once.

| Change | Before | After |
|---|---|---|
| The window, with a target of 15 ms and the first two rows of the next table. At 4 and 10 times: accepted and in time | 94%, 68% | 100%, 99.8% |
| The same: light tenant | 97%, 51% | 100%, 100% |
| That, with a commit target of 150 ms: goodput of one owner behind two entries at 600/s, all on saturated cores | 30/s | 350/s |
| The limit grows by at most 0.8 a second, not 3.5. Goodput did not change | A cycle from 40 to 160 every 2 s | No short cycle |
| Many tenants together may start only what one may. At 4 times, 20 tenants: accepted and in time | 90%, 100% | 99%, 100% |

**What failed.** The limit was first cut to the *present* work, which is low just after a batch commits. Each brief lag then ratcheted it down, and 11% of
360 streams a second were refused at 0.8 of a core. It is now cut to the recent peak, and refuses nothing below 32. Starting at the target still refused up to 2% at 0.9
of a core, so it starts at 5/3 of the target. Scaling the peak by the largest tenant's share refused a third fewer after stalls, but as many more were late.

## The cost of a refusal

A refusal is one `read` and one `write`. In the first profile they and the event loop took about 35 of its 110 µs, mostly for delivery over loopback.

| Change | Result |
|---|---|
| Extract only the headers that the API uses, and count in plain integers | Python time in a tight loop, with an SDK's 17 headers: 23 to 17 µs |
| Charge a tenant for the bodies of its busy replies | 7,000/s on a full fleet: busy p99 from 520 to 79 ms |
| Remove accounts one by one, not in a sweep each second | The sweep and the new accounts were 7% of the CPU time with 15,000 tenants |
| Accept 64 connections in each iteration, not 256. **Reverted** | In the first 2 s at 10 times, the light tenant fell from 95-100% to 65%. Its new connections waited in the backlog |

80% at 4 times needs a refusal to cost a sixteenth of an acceptance, if nothing else changes. For one-token requests that is about what it costs, and
a router at its peak also gains from larger batches than the window allows. Repeating a tenant's last reply without a new decision might gain 3 points, and was not built.

A connection's tenant is unknown until its headers are parsed, and the listener's backlog is first in, first out. So 15,000 new connections with 32 KB each delay
another tenant's new connections while they arrive, by up to 1 s.

## A lock outside the window

Short keyed requests through an entry took up to 7 s, with no core saturated. They finish before the entry's read arrives, so each delivery rewrites its
outcome, and all rewrites of one pack's interval shared a lock. Taking it only for packed outcomes raised the share in time at 4 times from 77% to 93%.

## A flood of one router

A router has at most 450 requests between admission and commit, counting one more for each 32 KiB of a body. Above 60 requests a second,
it lowers that limit, down to 32, to keep its event loop's lag near 15 ms and that of commits near 400 ms. The largest tenants are refused first, from their headers.

Prompts, each counted as at least 50 KiB, may take 1,000 MiB, and flex prompts as much again. One tenant gets at most half of each maximum.
Adopted prompts are extra, and count only against their own tenant. A router that holds 1,000 MiB of flex prompts leaves queued ones for others to adopt.

`scripts/overload-benchmark` floods one router. Each cell gives the range at 4 times its peak, then at 10 times; bold figures miss a goal. Each row has three runs (two with `--role`) on one AMD EPYC core of a busy VM.
Streams use `--tokens 30 --keyed-share 0.5 --duration-s 10`. With `--role`, the other processes' five cores also limited the peak. Recovery took at most 0.3 s.

| Load and peak | Goodput, % of the peak | Accepted and within 800 ms, lowest % | Light tenant, lowest % | Busy p99, ms |
|---|---|---|---|---|
| One token, 770-880/s | 79-97; 40-51 | 99.1; 94.7 | 100; **85** | 34-84; **225-265** |
| Streams, 470-550/s | 86-102; 63-102 | 99.7; 98.4 | 100; 100 | 112-125; 90-**216** |
| Streams, `--role entry`, 410-440/s | 99-100; 111-118 | 99.8; 100 | 100; 99.5 | **175-180; 249-279** |
| Streams, `--role owner`, 410-540/s | 92-99; 90-98 | 99.6; 100 | 100; 100 | 140-148; 147-**152** |
| The journal, `--body-bytes 100000`, 170-190/s | 91-107; 90-103 | 97.7; 99.1 | 100; 100 | 10-13; 15-55 |

## States that sustained themselves

See [K1404](bugs/K1404.md).
