# Usage that depends on a delivery, and the export

[archive.md](archive.md) has replaced the batches, packs and rewritten outcomes of this entry.

## Problem

A closed stream is billed up to its close, unless it is fetched within the hour. So a record cannot be both final and prompt.
Release 0.6.0 had a second billing and expiry path for completions without a known client, with two unpacked keys for each.

## Options

| Option | Result |
|---|---|
| One record, at the fetch or the expiry | Not built: every stop button would be billed an hour late, and keep its keys out of the packs |
| A record at once, and a second at a fetch | Not built: each resumed stream and each adopted request would have two |
| Keep the remainder in the outcome, and hold the first record | Chosen. A hold of 30 s covers a resume. Without a known client it lasts the retention, so those have one record as before |

The first version released the held record at the delivery. That also restarted the outcome's retention, which a test of 0.6.0 found.
The delivery now has its own key, and the held value remains for the expiry.

## A restored journal

Batch numbers repeat after a restore, so an old cursor once deleted records unread. A cluster ID in the cursor would also refuse a cursor that
the backup still covers. The cursor has a checksum of all earlier batches instead, with a one in a million chance of a false match.
It stays an integer, so other exporters get the 409 unchanged. The cluster ID only warns an export that has no cursor.

## The export's rate

`scripts/operations-benchmark export`: one metro over a 30 ms link, one run each, on 32 shared cores. The load differs too much to rank the steps.

| Version | Backlog | Load average | Records/s |
|---|---|---|---|
| Pages of 30,000, no search for the oldest batch in each | 1 million | 100 | 26,900 |
| Pages of 100,000, sent while they are read | 26 million | 60 | 25,500 |
| 32 batches in each read, not 8 | 2 million | 35 | 43,100 |
| The same | 26 million | 50 | 32,800 |

## Each request's record

A tenant pays for the prompt and the tokens that it received or ordered for later. Every outcome has a usage record, which can be
exported a few seconds after it is fully billed.
The router that holds the client's connection reports what the client's TCP has acknowledged. If it dies first, that part is free.

| Request | Record |
|---|---|
| Completed | The attempt that completed. Each count is at most the router's own. `is_estimated` means that it replaced the home's |
| Cancelled | A low estimate of the prompt, and the tokens that were received or ordered up to then. A home reports a background request's tokens once a second. The record waits up to 30 s for a stream's count |
| Failed | The error code as `status`. No tokens, except for `output_too_large` |
| Completed after its stream was closed | Written 30 s later, with the tokens up to the close, also if the request moved afterwards, or all if it was resumed or fetched by then. A later fetch adds a second record with `is_adjustment` and the remaining counts |
| Completed after the system broke its call, as by a router's crash | Written when it is resumed or fetched. Otherwise it is written after `retention_s`, as `never_fetched` with no tokens |

If a stream's count arrives after the record of its completion or its cancel, the further tokens go into the request's adjustment. That is written when nothing
remains to be billed, or else when the bill closes. A later fetch is free. A stream that ends between two of its home's counts, as in a replay, pays a low estimate of that part.
