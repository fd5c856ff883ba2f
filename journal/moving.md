# What "move" means

## Problem

Two requirements collide. Generations on a home that loses power must move to another home, and a
client's stream must never join the output of two nodes.

## Options

| Option | Why not |
|---|---|
| Copy the KV cache to the new node | By arithmetic: at 128 KiB a token, 2,000 tokens are 262 MB, which is 52 to 105 s of a home's uplink. The notice is 3 s. |
| Send the partial text to the new node and let it continue | That is splicing. Other routers do it, and their users report restarted grammars in structured output. |
| Regenerate, and check the new output against what was delivered | Needs bit-identical sampling on different GPUs, which real engines do not give. |
| Hold every token back until the end | Breaks the first-token promise. |
| Fail the request | Drops work that was acknowledged. |
| Start again under the same request ID, and say so | Chosen. |

## Decision

A moved request starts from its first token as a new attempt. A stream binds to an attempt with its
first event, so a client that has seen nothing is rebound silently, and one that has seen something gets
an `attempt_abandoned` error frame, on which every official SDK raises. Because that error is the only
cost that a customer sees, a node spends the reclaim's notice on finishing visible streams and gives up
unseen work first.

## Details that turned out to matter

- **Commit the new attempt number before cancelling the old attempt.** Otherwise a stale router could
  stop an attempt that its successor has adopted.
- **The record keeps the previous node while it moves.** A router can die between that commit and the
  cancel. Without the field, its successor would start attempt *n* + 1 while *n* still ran on a
  reachable node.
- **`SUPERSEDED` from a node is treated as an ordinary loss.** The first idea was to disown the request
  at once. A hostile node could then park a request for ever. Now the router tries the move's
  compare-and-swap, and the journal decides who is right.
- **A rejected grant uses up an attempt number but not one of the five starts.** Reusing the number was
  considered. It would let the journal name two nodes for one attempt.
- **Accepted work relaxes its deadline each round**, up to 16 times. With a fixed deadline, a long prompt
  whose fast GPUs had lost power would wait 60 s and fail while slow GPUs stood idle.

## Sessions without etcd leases

A lease is etcd's own tool for liveness, but SQLite and the simulator would each have needed a copy of
its semantics, and etcd has a known bug in which a leader stalled on its disk revokes live leases.
Heartbeat keys need only compare-and-swap, so the logic exists once, and the same write tells a router
whether the journal has a majority. The cost is 3.3 small writes a second for each router. Only five
routers read all sessions with each heartbeat, which keeps 150 routers from costing 75,000 key reads a
second.
