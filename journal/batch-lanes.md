# Batch lines that cannot start

**Problem.** In release 0.9.0, a line took memory and a place in the window before anybody knew whether it could run, and a refusal paused its whole metro.
So a model without homes, a failed metro, a router without homes or 32 waiting batches stalled unrelated lines, and even a cancel. One router without homes took a batch from 35 lines/s to about 1.

## Waiting lines

| Option | Why not |
|---|---|
| A larger window and more memory | Moves the number of waiting batches at which everything stalls |
| A window for each model | Lines of one model also wait for different things: a context length, a capability, a tenant's limit |
| **A line that cannot start releases everything, and only its index waits, in a lane for what it lacks** | Chosen |

A line is read, parsed and charged only once it has a slot. A refusal paces only its own lane. The cost is that a refused line is read again, so input blocks are in a cache that evicts the least recently used.
A cancel needs neither a slot nor a block of another batch. With 50 batches it took 0.5 s.

A line that one metro's GPUs cannot serve tries the other metros in a fixed order, and fails only when all have said so. A metro whose homes are absent gives no such answer.

## Space

| Option | Why not |
|---|---|
| Check the limit after the upload, as in 0.9.0 | Refused and concurrent uploads were stored whole, and filled the journal's disk |
| A counter for each tenant | A router's death between the counter's write and the file's leaves it wrong for good |
| **An upload writes a reservation before its first part, and then lists files and reservations** | Chosen |

Of two concurrent uploads, at least one counts both. Of 12 concurrent uploads of 8 MiB under a limit of 10 MiB, one succeeded. An upload has three to six more calls of the store.
A delete erases the parts before it returns, so deleted files need no count. The embedded store also refuses tenants' data once less than 1 GiB or 40% of its disk is free.

## Late writes and damage

A part's write can apply after its file was erased, so the cleaner checks erased data again after 30 s, and then at intervals that grow fourfold.
Checksums are in the file's record instead of in the parts, so routers of 0.9.0 read new parts, and their parts stay readable without a check.

## Throughput

`scripts/batch-benchmark --no-faults --documents 10000`, with 40 homes on four shared cores, two alternating runs each:

| | Time | Idle GPU time used | Routers' CPU time | Largest router |
|---|---|---|---|---|
| Release 0.9.0 | 74 and 76 s | 91.7 and 91.3% | 72 and 74 s | 124 and 132 MiB |
| With lanes | 80 and 74 s | 90.8 and 91.7% | 78 and 77 s | 144 and 143 MiB |

A test suite started on the same machine during the run of 80 s. The second row also has the release's other changes. The full scenario was not run again.

Release 0.10.0 is slower ([K2482](bugs/K2482.md)). These are three alternating runs each, on five reserved cores of a busy machine:

| | Time | Lines a second | Idle slots used | Routers' CPU time |
|---|---|---|---|---|
| Release 0.9.0 | 55, 52 and 59 s | 182, 192 and 169 | 66, 64 and 59% | 66, 65 and 72 s |
| Release 0.10.0 | 65, 69 and 62 s | 154, 145 and 161 | 55, 52 and 59% | 77, 72 and 78 s |

In the run of 69 s, all lines had started after 55 s, and the last few then took about 15 s, for an unknown reason.
On four cores that other work shared, 0.9.0 took 53, over 84 and 78 s, and 0.10.0 took 63, 65 and 75 s.
In the simulator, 3,000 lines take 35.8 s in both. The routers make 979 function calls a line instead of 868, and no function adds more than 7. Calls of the journal grow by 2%.

## Expiry and the limit on results, on real processes

| Run | Result |
|---|---|
| The journal's clock advanced by 24 hours during a batch of 3,000 lines | `expired`. 80 lines were done and billed, and 2,920 got `batch_expired`. A file with a retention of an hour was erased |
| It advanced by another 31 days | No file, batch or text remained |
| 2,600 answers of 1 MB | `completed` after 339 s, with 2.02 GiB. 2,168 lines were done and billed, and 432 got `output_too_large`. The router stayed at 146 MiB |
