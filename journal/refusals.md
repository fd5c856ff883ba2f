# Refusals that were billed, and acceptances that started late

The [independent check](independent-check.md) of release 0.5.0 left two findings. Both come from a gap between a decision and
its effect, in which the router can pause for any time.

## A refusal that was billed

A router sent the creation of a record, paused, lost its session, and answered 503 with `x-should-retry: true`. Another router
had adopted the record and billed its completion, so a client that retried paid twice: 6 of 12 requests in a targeted run.
The commoner form needs no coincidence. Every non-streaming call without a key whose router died was billed, although its client
never learned the ID.

No write can be atomic with an HTTP reply, so an adopter cannot know which reply was sent. P1 makes it complete the request either way.

| Option | Why not |
|---|---|
| Commit a second write, "acknowledged", before the 200 | The doubt moves to that write, and every request pays for it |
| Read the record before refusing, and acknowledge it if it exists | Covers a pause, but not a router that is cut off from the journal |
| Remember the refusal, and cancel or refund later | Lost if the router restarts, which is likely in an outage |
| Let the node's tombstone tell the adopter | The router may be cut off from the node too, and a hostile home could fail any adopted request |
| Forbid the retry, or put the ID in the 503 | Most such requests never commit, so every client would pay for a rare case |
| **Bill on proof of a client** | Chosen |

The proof is the owner's own acknowledgement, or any later call with the ID or the key. The usual request has the first, and costs
nothing more. Otherwise the outcome commits with a deferred usage record, which the first call turns into a receipt.

The whole receipt is deferred, under its own key. A flag in the receipt would be simpler, but a router of 0.5.0 would ignore it and
export the record, and the later one would bill twice. Batches expire in order, so a late receipt would keep the text for up to
twice the retention. Such outcomes therefore expire by their own key.

The cost: an acknowledged request that is adopted and never fetched is free. The record takes the time of its billing, because
with the outcome's time it would have raised the `UsageNotExported` alert.

## An acceptance that started late

The last check of the deadline ran one loop iteration before the grant, and with a key a whole commit before it. Routers that ran
for 2 ms in every 222 started 1 to 10 of about 500 requests late.

| Option | Result |
|---|---|
| Check directly before the send | Leaves the time of one `write`, and a single long stall there starts a request late |
| Check after the send, then cancel and refuse | Built first. The engine may have started, which the checker's `busy_but_accepted` rightly forbids |
| **Check before, let the node enforce a limit, and wait for its rejection if a check afterwards fails** | Chosen. The node alone decides whether the request started |

Gray links get no limit, because the node cannot tell a stall from a retransmission, and a rejection after the acknowledgement
is a move, which starts later still.

A keyed request is already committed when it turns out late. Letting it run behind a 503 would only have relabelled the late start,
so its record fails and the same transaction frees the key. Until that decision a repeat cannot attach. One that was late only for a
slow journal was still accepted, [which broke P4](late-refusals.md).

The independent check broke the first version twice. A stall of over 5 s closes the link, so no rejection came, and the request
moved and started 5.7 s late. Any loss after a stall now refuses it. And the router looked for a stall only in the last 0.3 s,
so one that a commit of 0.36 s followed counted as a slow journal: 8 of 9 such requests started late.

It also caught a conflict with the placement of bursts, whose reservations ask for less time than the deadline. The node's limit counted from
that time, so after stalls of about 0.6 s it rejected 108 of 180 timely grants. The limit now allows for the difference.

## `router_stalled` was never retried

The first test that asserted the retry header of this refusal failed. The code was missing from the set of transient ones, although
the manual listed it. The load generator retries any 503, so no run had shown it. A test now compares every error with the manual's table.
