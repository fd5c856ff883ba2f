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

## The exact rules

An owner that has lost the link first offers the request to four other routers, and nothing moves if one of them still reaches the home.
If the link had fallen silent, the owner also waits 4 s for the home to dial again, so an outage of up to about 7 s only pauses a stream.
Otherwise it commits the next attempt's number, stops the old attempt, and places the request ahead of new work.
If the home does not answer that stop, the request waits until 11.5 s after the link's close, by which time the home has stopped the attempt itself.
If it then waits for over 2 s while another router reaches a free home that the owner does not, that router takes it over.

An attempt whose first token is far later than predicted is replaced too: at most once, for at most 5% of requests,

and never with `tools`, whose calls an engine may buffer. A visible stream is never restarted for slowness.

| Bound | Value | Outcome beyond it |
|---|---|---|
| Started attempts, without preemptions, stops for want of the journal, and each home's first power cut | 5 | `attempts_exhausted` |
| Engines that crash while they run it | 2 within its first 32 tokens, or at the same later token with no `tools` and no other prefill running; or else 3 | `engine_crashed` |
| Homes that refuse it | 2, or 1 if no other is usable for 30 s; none once an engine has generated for it | `invalid_request` |
| Answers that violate its schema | 2, or 1 if no other home is usable for 30 s | `invalid_output` |
| Total time, including any wait for a node | 1 hour; for flex, after its deadline | `request_timeout`, `no_capacity` |
| Time without a reader, for a foreground request that has no key and has not moved, unless it is flex work that was adopted while queued | 30 s | `request_cancelled` |

A request that fails with two crashes within its first 32 tokens explains both. Its router tells the others, and those crashes count against no stream that was past 32 tokens.
A third crash at a varying point on one home counts against the tenant, but the request waits for another home, if one exists.
The second refusal comes, if possible, from a home that has completed a request and has refused none since.

A request avoids a home that has lost one of its attempts, for 10 s, or for 1 s after a single loss of its link or agent. If that home then reports a second crash, the request waits for another
home, whose word decides. It waits for one without power only if that crash came within 32 tokens, and only until each of the home's crashed GPUs has completed a request since the first. The router sends a control request for that.
It never returns to that home while another is usable.
The last attempt of a request that one home alone has failed or lost repeatedly also waits for another, even one without power. A refusal that cannot fail the request excludes its home for 10 s, and a repeat of it is no started attempt.
A refusal is final at once only if the router has had no link to another suitable home in the last 30 s. In a router's first 30 s, any enrolled home counts.

After a crash, each request of that engine is a suspect, and runs where another is unlikely to cause its next crash:

| Its crashes | Its GPU |
|---|---|
| One, within its first 32 tokens | Has no other suspect, and takes no new work until the request is past those tokens |
| One, later | Starts further suspects a few tokens apart, so that no two reach the points of their crashes together |
| Two | Has no other suspect, and takes no new work until the request ends. Half of the usable homes, up to 16, get no such request |

New work preempts a flex suspect instead. After two crashes and then three preemptions, that request shares its GPU with all but suspects.

### Sessions and adoption

A router rewrites its session key every 0.3 to 0.5 s. Another router deletes a key that it has watched stay
unchanged for 2 s, which fences every later write of that session. Time in which the watcher itself
could not reach the journal does not count, so a journal outage ends no session. On a slow journal, it waits for four of its own heartbeats.

The survivors divide the dead session's records, claim each by compare-and-swap, and **adopt** the
running attempt: its node replays the events from the start, so no GPU work is lost and a client
resumes at its cursor. A node obeys only the latest owner. Started requests are claimed before queued flex work.
A node also reports each attempt whose link has been closed for 2 s or silent for 3 s, and another router then adopts it without waiting for the fence.
So does a router that is asked for the stream and finds the owner's port closed. The standby makes that call for a client that cannot resume.

A router that alone has had no home for 2 s ends its session too. A router that loses a request tells its node, which stops the attempt unless another adopts it within 5 s.

A starting router is not ready while further homes keep linking, for at most 30 s. Afterwards handshakes use its idle CPU time, and about a quarter of a saturated core.

A router that cannot reach the owner for 3 s adopts the request if it can, and answers 503 after 12 s.
