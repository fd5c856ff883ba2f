# Files and batches

## The problem

A customer could not run 100,000 documents overnight. One router took about 10,000 background flex requests and then answered 429, the longest deadline was an hour,
and the client had to keep every ID. `/v1/files` and `/v1/batches` gave 404. [docs/batches.md](../docs/batches.md) has the interface and the current figures.

## One result and one bill for each line

| Option | Why not, or why |
|---|---|
| Background requests, with the batch and the line number as the idempotency key | This was the first plan, and was rejected on paper. A background request is billed at its acknowledgement, so a cancel bills lines that have no result. A claim and its outcome last only for the tenant's retention, so after a longer outage the line runs and is billed again. Each line needs votes in three metros, and stops while two are down. Its text is archived, so deleting the output file leaves a copy |
| Every line in the journal at once | A million prompts do not fit its size goal, and each is held by a router |
| **Blocking requests without a key, billed by their receipts** | Chosen. A blocking call was already billed only when a receipt shows its delivery. The feeder sends that receipt after the result is committed, and the commit lists the receipts that may be missing. Receipts merge, so a repeat is harmless. A request whose result is lost stays free, and its line runs again |

The price is repeated work: a takeover loses the window and about a second of results. Kills of the feeder, a router and a replica cost 539 extra runs in one batch of 15,000 on 100 homes.

Four rules in other packages follow from `batch_id`. A failed or cancelled request is free. A request without billed tokens has no usage record. The bill stays open for 24 hours
whatever the retention; without that, `test_store_stalls_during_a_batch_and_an_upload` finds unbilled lines. The text expires a minute after the outcome, with or without a receipt.

## Storage

State is in the object store, because a journal's restore would revive deleted files and lose confirmed ones. It is in one metro's directory, because a shared one would open every
tenant's files to each stolen router. So a call from another metro is forwarded, and a list asks every metro.

- A result file is the list of the parts that were committed. Copying them into larger parts at the end would have added a phase, and a second copy to erase. Instead the commit interval grows with the part count.
- A feeder's parts have its epoch in their paths, and its commits are conditional on its claim. No lease or timeout is needed for safety, so the choice of the feeder can be approximate.
- A first design deleted only a file's record. A paused feeder could create it again, so a delete also writes a tombstone.
- A first design of uploads erased abandoned parts on a timer object that a successful upload deleted. A delayed copy of the timer's write would have erased a confirmed file. Now each such object only triggers a check of what refers to the data.
- An API key without a public key proves itself to other metros in plain text. Refusing such keys at an entry would have excluded every key from a router's file, so the key is stored encrypted.

`tests/batches/test_run.py` kills, pauses and duplicates feeders on a store that fails calls and applies some of them late.

## Filling the GPUs

Runs of `scripts/batch-benchmark --no-faults --documents 30000` for 35 to 60 s, so about 3 s of validation and ramp-up weigh heavily.

| Change | Lines a second, in the steady state | Idle GPU time used | Runs |
|---|---|---|---|
| The feeder owns every request of its metro | 280 to 350 | 86%, 84% | 2 |
| It spreads them over the metro's three routers | 450 to 520 | 93%, 91% | 2 |
| Also up to 32 concurrent flex commits instead of 4, each with 25 ms of batching | 470 to 520 | 91% | 1 |

The first feeder used 86% of its core, and a profile showed no hot spot: about an eighth was the feeder's own work, and the rest the requests' links and commits.
The last change was a wrong guess. It left the CPU time of routers (43 against 42 s) and etcd (43 against 44 s) the same, another run answered a fifth fewer lines, and it was reverted.

Only about 62% of the idle slots are in use with prompts of 400 tokens. A node pulls flex work only while its prefill queue is empty, so a round trip passes between two prefills. Running lines decode meanwhile.

The run with three metros misses the goal of 90%. It lasts only 90 s, and by its starts per second the validation, the last lines and the feeder's kill cost about 10 s of that. A longer one was not run.
Chat without a batch was 100% clean at both loads, with no faults.

The window is by metro. With one window for all, a metro that is busy with chat would collect every line, and the idle ones would get none.

## Memory

One router first had 107 MiB with one batch of 50,000 lines, 253 MiB with 20 and 702 MiB with 80, because each running batch kept its validator's table of IDs. It now has 106, 122 and 161 MiB.
The remaining 0.7 MiB for each batch is mostly its next block of lines, which `LineMemory` bounds.
In the benchmark with a million lines, three routers peaked at 158 to 216 MiB before that fix, and at 141 to 172 MiB in two runs after it, on shared cores. Chat was 99.9% clean in one of those two, and 93.7% in the other, in which
the batch also stalled for about 5 s. That run kept no logs, so a stall of the shared machine is only a guess.

## Not stalling chat

- Each step of an upload, a validation or a download waits for a slice of 1 ms, and slices become rarer while the loop lags. During 194 MiB, a health check took 10 ms at p99 and at most 24 ms.
- The slices first followed each other without a sleep. Health checks stayed quick, but the SQLite journal's thread rarely got the GIL: during validations a one-token chat took 549 ms at the median instead of 32, and the journal timed out. With 1 ms of sleep after each slice of such work it takes 35 ms, and ten files of 80 MiB take 14.5 s instead of 8.4.
- Validation first decoded whole lines. Lines of 2 MB of empty arrays then stalled the loop for 60 ms each. It now skips the body, which only the API's parser decodes, within the tenant's CPU budget.
- Pausing an upload's socket while the store stalls makes HAProxy's `tcp-ut 2s` close the connection. A temporary file would put customers' text on routers' disks. So the router takes one read every 0.5 s, from a receive buffer that is small enough for that to reopen the window.
- The hooks in the path of a plain stream cost 0.6%, 1.2% and 0.0% of its CPU time (`scripts/core-benchmark`, side by side at 150 requests/s, where equal code agrees within 2%).

## The feeder's parameters and the final measurements

A file stays in the metro that received it, and one of that metro's routers, the **feeder**, runs its batch. It keeps 1.5 lines for each slot in every metro of the forwarding table, and at most 4,096 for a tenant.
It writes results to the object store about once a second, and bills them afterwards. If it fails or drains, another router continues from the last write, and repeats the unwritten lines at no charge.
Tenants share GPUs by weight, and a tenant's batches take turns.

`hearthline_batches` and `hearthline_batch_lines` count a router's batches and their unanswered lines.

A byte order mark, CRLF and empty lines in an input file have no effect. [Lanes](batch-lanes.md) has the later design of waiting lines and of the storage limit.

`scripts/batch-benchmark` uses 100 emulated homes, three routers and a fake S3 server, on eight EPYC cores. Documents have 400 tokens. Each run with kills answered and billed every line once. Chat counts streams whose deadline is 800 ms.

| Run | Idle GPU time used | Clean chat |
|---|---|---|
| 100,000 documents in 237 to 246 s, through kills of the feeder, a router and a replica (three runs) | 94.7 to 95.3% | 99.81 to 99.87% |
| Chat at its peak: `--load 3.75 --no-faults`, 63 s | 94.5% | 99.98% |
| Three metros with those kills: `scenarios/batches-metros.toml`, 90 s | 86% | 99.59% |

A router peaks at about 180 MiB with 100,000 or a million queued lines. Each unfinished batch adds about 0.7 MiB.

## The queue in the journal

The window is for one feeder, and a tenant's batches are spread over all routers. So six routers could queue nine lines for each slot, and each prompt stayed in the journal through a compaction or two.
A line now waits at the router that will own it, before its first commit, while that router has its part of 0.5 queued lines for each slot. After 15 s it starts anyway, so that its deadline can move it to another metro.

| Option | Why not |
|---|---|
| Divide the window by the number of feeders | A feeder whose batch cannot run would still take its part |
| Size the window from the completed lines' waits | With long answers it would take minutes to grow when GPUs become free |
| Tell the feeder when a line starts | One more message for each line, which a router of release 0.9.0 does not send |

Lines for another metro do not wait, so each feeder still queues its whole window there. The gain was not timed alone. With it, a soak's journal at half size had 100 to 165 MB after 90 s, and its routers 140 to 250 MB.

Not built: a window that shrinks while chat is late. With one of three routers down, the others were at 0.9 of a core, and chat was as clean as before.

`scripts/batch-benchmark --no-faults --documents 15000` on 12 cores started 444 to 480 lines a second in its steady state, against 450 to 520 above, and used 87.5% of the idle GPU time in its 38 s. That is one run, and the run without the changes did not finish.
