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

## The limits of one router

| Resource | Limit on one router | Beyond it |
|---|---|---|
| Connections | `api_connection_limit`, 10,000, and half of the descriptor limit | A new connection replaces the least recently used idle one, of the tenants or of the clients without a valid key, whichever have more |
| Connections with an open call or an unacknowledged reply | 63/64 of that limit | From 62/64 on, the tenant with the most gets 429. At the limit, a smaller tenant's call replaces that tenant's newest |
| Bodies and outcomes of open calls, at three times their size | `api_memory_limit_mib`, 256. A tenant may hold as much as remains free | 429 |
| Calls, prompts, outputs and batch lines together | 2.5 times that limit. Queued work leaves 30% of it | 429 |
| The measured CPU time of creations, beyond 6 ms for each that reaches admission | About a quarter of a core, shared by the tenants that exceed it | 429, for at most 3 s |
| Fetches, polls, resumes and cancels | About 1,250 a second or 16 MB/s, shared by the tenants that exceed it | They wait, and get 429 after 30 s |
| Reads of the responses that new requests refer to | 32 at a time for a tenant, the oldest request's first | 429 if the request waits for other requests' reads when it is 0.5 s old, or 10 s for flex |
| Readers | 32 for a request, and 512 for a tenant beyond the first of each request | 429 |
| Refusals, which are decided from the headers where possible | 5,000 a second, or 10,000 busy replies, shared likewise | The reply waits up to 0.75 s |

`scripts/isolation-benchmark --duration-s 10` measures a light tenant's 100 streams beside each heavy client, with 12 homes and one router on one core.
Each case has one or three runs, on a busy VM. Under a 1 GiB limit, RSS peaked at 392 MiB.

| Heavy client | Light streams within 800 ms |
|---|---|
| 1 MB bodies, 3 MB fetches, 5,000 readers, 15,000 silent connections, retries without backoff, 10,000 requests/s | 100% |
| 50 KB of `instructions` at 20/s | 99% |
| 15,000 new connections with 16 KB of headers, which fill the accept backlog | 92 to 96% |

A refusal from the headers cost about 0.06 ms of CPU, and a one-token request 1.1 ms.
`scripts/api-benchmark` times single calls. The SDK's parsing of each chunk dominates a long replay, so fetch a finished answer instead.
