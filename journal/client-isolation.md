# Sharing a router's memory and CPU among clients

**Problem.** In release 0.6.0, 400 unread fetches took a router to 2.9 GB, and 2,000 connections that retried
without backoff made most of another tenant's requests fail. Every refusal cost aiohttp's tasks and objects.

**Decision.** A protocol object in front of aiohttp parses the headers with httptools, refuses with prepared bytes,
and passes on only admitted calls with complete bodies. aiohttp was [removed later](router-cpu.md). A middleware
runs after most of the cost is spent. Each figure below is one run of `scripts/isolation-benchmark`, on real processes and a
32-core machine with a load average of 30 to 60.

| What failed | Cause | Change |
|---|---|---|
| 2,000 connections over a rate limit: 92.5% of the light tenant's streams on time | The whole first burst passed the header check, since none of it had been submitted yet | At most 64 creations start at once, and the rest are checked again: 100% |
| 400 unread fetches: 506 MiB | A query gave up its slot after 0.1 s, to let long polls through. Slow reads therefore started more reads | A query keeps its slot until its first read ends |
| Bodies were charged by size | Validating 1 MiB takes 10 ms as 4,096 messages, and 51 ms as 34,000 parts | Bodies above 16 KiB are charged their measured CPU time |

**Refusals are paced.** A closed loop saturates a core however cheap each refusal is. Pausing the connection after a refusal
would delay other tenants behind a proxy that reuses connections, so the reply itself waits. An open loop above the pace opens more connections instead:
at 6,400 a second, a pace of 5,000 made busy replies take 1 s. At 15,000, a closed loop of 2,000 connections left a goodput of 160 a second, and
at 10,000 it left 440. So busy replies are paced at 10,000 a second, and other refusals at 5,000.

**Memory.** A tenant may hold as much as remains free. That needs no list of active tenants and no eviction, and leaves 1 / (n + 1) free beside n large tenants.
