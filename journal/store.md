# The journal's store

## Problem

A request needs two conditional, durable writes, and a metro sends up to 900 requests/s. A read must
never miss an acknowledged write, losing the leader must fit inside the 800 ms first-token budget,
and the client's CPU time counts towards the router's.

## etcd, not NATS JetStream

These figures come from prototypes made before this code, with three replicas on loopback.

| | etcd 3.5.30 | NATS 2.15.1 |
|---|---|---|
| p99 of a create at 1,000 requests/s | 27 ms | 41 ms |
| Slowest create when the leader fails | 0.26-0.55 s | 4.3-8.2 s, fixed in its source |
| Stale reads from a paused leader | none | 33 of 160 |
| A write conditional on a second key (the session) | yes | no |
| Disk for a million outcomes | 2.1 GB | 1.2 GB |

Both lose writes to an old disk, which replica-supervisor.md deals with. SQLite implements the same
interface so that a single machine needs nothing but Python. One conformance suite, with a seeded
model-based test, runs on both and on the simulator's store.

## Client CPU

[grpc.md](grpc.md) has replaced the gateway of this section.

The prototypes found etcd's JSON gateway 20-38% cheaper for a Python client than gRPC, so we started
there. The table gives client CPU per request (two transactions) over TLS, as the range of three
runs of `scripts/journal-benchmark cost` on a busy machine, less the generator's own cost. For the first
two rows a temporary adapter replaced the store.

| Client | 60 requests/s | 300 requests/s |
|---|---|---|
| aiohttp, one call per transaction | 2.10-2.33 ms | 1.28-1.34 ms |
| Own HTTP client on httptools, one call per transaction | 1.00-1.32 ms | 6.0-6.2 ms |
| Plus group commit, retries and timeouts (`--max-delay-s 0`) | 0.97-1.08 ms | 0.27-0.29 ms |
| Plus waiting up to 25 ms for a batch | 0.55-0.66 ms | 0.13-0.18 ms |

The 6 ms is a failure: without group commit, more calls were in flight than the pool kept (four, at
the time), so it kept closing connections and repeating TLS handshakes.

We expected the remaining cost to be in tasks and timers, and planned a version made of callbacks.
But the bare client, which has neither, costs as much as the whole store at 60 requests/s. The cost is
per round trip, so the only real lever is to make fewer.

Hence `Transaction.max_delay_s`. Heartbeats wait up to 25 ms, and outcomes a tenth of their request's duration, from 25 to 75 ms. A create waits up to a
quarter of the predicted first-token time, because it hides behind the prefill, and not at all if it
has an idempotency key, because then the grant waits for it. The delay counts from the previous
batch, so an idle router adds none. Alone, this cut the replicas' CPU per request from 14.2-14.9 ms
to 9.5-9.7 ms at 60 requests/s, and from 4.6-5.1 ms to 2.9-3.2 ms at 300. It raised the median commit
time at 60 requests/s from 7-9 ms to 23 ms, which a client sees at the end of a stream.

In whole clusters (`hearthline bench`, 100 homes, 2 routers, 75 requests/s, three pairs of runs side by
side) the delay took the routers' CPU per request from 8.76, 8.50 and 7.97 ms to 8.69, 8.11 and
7.76 ms, and moved the first-token p50 and p99 by at most 4 ms. At 37 requests/s for each router,
few transactions find a partner, and the journal is a small part of the total.

In one run at 300 requests/s, before the delay existed, `GOMAXPROCS=2` took etcd from 6.7 to 6.1 ms
per request, and `GOMAXPROCS=1` to 5.0 ms. We set neither, because one large request or a compaction
would then compete with Raft's heartbeats.

aiohttp under the same group commit and retries, run three times side by side with our client at a load average of about 30, took
0.82 ms of client CPU per request at 60 requests/s, against 0.39-0.43 ms. At 300 requests/s it took 0.19-0.22 ms, against 0.11-0.13 ms.
A router at peak has 60 requests/s, and 0.4 ms is about 5% of its CPU, which has yet to meet its goal. So our client stays.

### A second pass

Inside a router, where its code and data are seldom in the CPU's caches, a profile gave the client
0.75 ms of each request's 7.7 ms, and zstd 0.21 ms of that. We ran the variants as routers of one
metro, side by side at 60 requests/s each, for 14 s. Two routers with the same code differ by up to
0.3 ms.

| Variant | Router CPU per request | Kept |
|---|---|---|
| Unchanged | 7.27 and 7.79 ms | |
| No compression below 16 KB; small outcomes are compressed with their pack | 7.29 ms | No, see below |
| aiofastnet's TLS, and msgspec structs for two per-request objects | 7.52 ms | The structs |
| A batch delay of 50 ms | 7.52 ms | No |
| All three, beside the two unchanged runs | 6.99 and 7.32 ms | |

Only the combination was run twice, so the single changes are indications. In the end this pass gained
nothing that we can measure, because both library-level changes were committed and then reverted.

Uncompressed values (commit 87091a9) move the cost to etcd's gateway, and a router commits one batch at
a time. At 60 requests/s that is invisible. One router at 300 requests/s outran its batches and
refused 1,002 requests in a run in which it refused none with compression.

With aiofastnet, one router of an overloaded run died without a message.
If `aiofastnet.create_connection` (1.2.0) is cancelled during the handshake, as our tries often are,
the socket is closed while its transport still uses the descriptor. A loop of such cancellations made
the process abort within seconds, and the event loop's own `create_connection` survived it.

### What the gateway costs etcd

One replica of 3.4.23, one call at a time, median of 40:

| Call | Time |
|---|---|
| Empty | 3 ms |
| 500 deletes | 25 ms |
| 250 conditions | 13 ms |
| 250 reads of 850 bytes; the same as one range | 25 ms; 12 ms |
| One put of 200 KB; its read | 28 ms; 6 ms |

So an operation costs about 45 us and a written KB 120 us, and a sealing transaction about 100 ms.
At first the router's creates queued behind those, and their p99 rose from 60 to 130 ms.
`Transaction.is_bulk` now selects a second queue. `GOGC=400` changed the leader's CPU time by 2% and
doubled its memory.

## Retries

A proposal forwarded to a dead leader hangs for over 5 s, so a try gets 100 ms before the next member
is asked. Abandoning the first try would make a slow disk look like an outage, so it stays open and
the first answer wins. The timeout follows the recent latency, and grows with each try
and with the size. It was first capped at 500 ms, which [collapsed](starvation.md) a slow cluster. A member that failed goes to the back of the list, and a status poll moves a
random healthy member to the front. The price is that a transaction can apply twice, even after the call has
returned, so every write above the store is conditional.

## Reads

Debian's etcd builds predate the fix for stale reads after a process pause (etcd issue 20418). Every
batch therefore deletes a key that does not exist, which sends it through the Raft log without a new
revision. A range read then runs in etcd's apply loop, so callers keep ranges short.

## Space

Two wrong assumptions, both found by tests on real etcd:

- etcd checks its quota only against top-level puts. Our batches are nested transactions, so they
  filled the file without limit, on 3.4.23 and 3.5.16. A batch with puts now carries a put in the
  outer branch that never runs.
- After deletes and a compaction, the size in use did not fall, and a full store stayed full. Freed
  pages are counted only after later writes. `reclaim_space` now makes a small write of its own.

The quota that routers see applies to the size in use, and is enforced by the client. etcd's quota
applies to the file, which only a blocking defragmentation shrinks, so it is set higher as a backstop.

The quota first refused every put, and routers refused new requests at 80% of it. That share is
polled once a second, so a burst of prompts could fill the rest. The store then refused heartbeats
and outcomes too, and since only an outcome deletes a prompt, it stayed full: in the overload test,
56 accepted requests never ended. A larger margin would only make that rarer. Now the writes that
accepted requests depend on are exempt from the quota, which they exceed by at most their outcomes.

## Timeouts, and a full journal

A router sends its transactions to the leader over gRPC, in batches, of which up to four overlap. Large reads run on one replica, outside Raft, as of a commit that follows the call.
A call that has no answer after 1 s fails, and its write may still commit. While heartbeats are slow, a call gets three times their latency, up to 16 s.
Accepted requests then still end, but from about 1 s a commit, new calls get 503. With SQLite, a router that is paused in the middle of a commit blocks the others' writes.

Routers refuse new work before the quota is reached, and expiry and compaction free space without an operator. If etcd's file reaches
`backend_quota_bytes`, a router defragments the replicas one at a time and clears the alarm. If a disk fills, etcd stops, and the supervisor
retries until there is room. SQLite leaves 64 MiB of its disk for expiry, and holds 8 MiB of that in a `-reserve` file, which it deletes if another program fills the disk. The embedded object store leaves 16 MiB for its deletes. If this recurs, raise the quotas.

The space in use includes history that awaits a compaction, and does not depend on the retention. Between 250 and 375 MB, compactions come more often. Above 250 MB, archived outcomes leave sooner. While the object store is down, each outcome stays, with about 1 KB beside its text,

A tenant gets 503 once it holds about four times the space that is left for new requests, so it cannot fill the journal for the others.
That space ends at 80% of the quota. Beyond that, a tenant may still hold half of the space up to 90%.
Each router applies this to its own requests and an equal part of the space. An adopted request counts as its size divided by the number of routers.
Its queued flex work waits while its outcomes exceed that share, together with 16 bytes for each token that its running flex requests may generate, or at least 470 with `logprobs`, up to 4 MiB for each request.
Beyond the share, each router still runs one of its flex requests at a time while their outcomes are about as small as the prompts that they replace.

## Erased text on disk

No call returns a text after its delete or expiry, but its bytes stay in files for a time. Encrypt the disks if that matters.

| File | The text stays |
|---|---|
| SQLite's database | Not at all, except that a full disk leaves it in a free page until that is reused |
| SQLite's log | Up to 30 s, while the disk has over 64 MiB free |
| etcd's database | As history until the next compaction, at most about two minutes later. Then in a free page until a write reuses it, or a defragmentation |
| etcd's log | Until its file has 64 MB, and up to 2,000 more entries are written. That is a minute under load, and days in an idle metro |
| `archived/` | Until the replica has voted for 24 hours since it made the copy |
| A backup | As long as you keep it |
| The object store | About a minute, while a router of the metro runs. If another program has filled the embedded store's disk, an expired text stays until its page is reused |
