# Keeping a stock client's stream through a router's crash

## Problem

A router's crash cut every stream that it served: 0.67 s of traffic with five routers. The homes kept generating, and another router adopted each request,
but a stock SDK cannot resume by ID. Something that outlives the router has to keep the client's connection.

## Options

Lost traffic is for one router of five, killed. CPU time is for each stream.

| Option | Lost | CPU time | When the added process dies |
|---|---|---|---|
| None | 0.67 s | | |
| An entry tier in front | 0.03 s | 3.35 ms in 0.8.0, and a journal of its own | An entry is a router: 0.67 s again, unless it has a standby |
| A relay in the data path that resumes by ID | Not built beyond the relay | At least 0.26 to 0.40 ms with chunks 250 ms apart, and 0.55 to 0.71 ms with 100 ms | Its streams are cut, and its restart needs a drain of up to an hour |
| **The standby** | 0.03 s | 0.03 ms, and about 1 µs for each chunk in the router | Nothing is cut |
| The standby, with a new connection for each stream | | 0.17 ms, and 0.16 ms in the router | |

The relay's figures are a floor: a uvloop protocol that copies bytes on open connections and parses nothing, at 300 and 60 streams/s. That is 5 to 13% of the
5.3 ms that all servers together should take, and it only moves the single point of failure to a smaller program. Its one advantage is that it could resume a silent
machine's streams for a balancer on another machine. The generated balancer reaches only its own machine, so that case needs an entry anyway.

The last row is what the Python SDK causes: it opens a connection for each stream, and HAProxy does the same towards the router. The benchmark's client reuses its
connections, and so shows the lower figure. The relay's floor has no such connections either. `http-reuse always` made 20 streams share one connection, but left calls
unbilled during a drain ([K850](bugs/K850.md)), and was removed. Untried: the standby could read its sockets every 50 ms, instead of waking twice for each connection.

## Design

The standby holds a duplicate of each streaming socket, so the kernel keeps the connection open when the router dies. The router records each write in shared memory:
the socket's offset, and the length and CRC-32 of the SSE frames so far. After the router's exit, the standby reads the kernel's own count of written bytes, and selects the checkpoint with that offset.
It asks another router for a replay of the same attempt, checks the replay's beginning against the CRC, and relays the rest.

- **No splice.** The call names the attempt, so a moved request gets 409. The CRC is a second guard. Only a client without output follows `next_attempt`.
- **One bill.** The dead router's receipt dies with it. The replay's router reports the whole delivery, as for any resume.
- **A replay from the first byte,** instead of `starting_after`, needs no knowledge of either API, and keeps the Node helpers' last chunk, which depends on all earlier ones.
- **Eight checkpoints,** because the latest writes may not have reached the kernel. A stream whose client has stopped reading matches none, and is cut as before.
- **An immediate adoption.** A router that is asked for a stream, and whose dial to the owner is refused, takes the request over at once. It used to wait 2 s for the home's report, which made every stream late that had no token yet.
- **A stop counts as a crash.** A router that exits with open streams, as after an internal error, leaves them to the standby instead of ending them with `router_draining`.

A first version called `shutdown` on uvloop's socket object, which raises. Every resume test passed, and each closed connection leaked a descriptor. A test now counts the standby's sockets.

It also recorded each checkpoint after its write, in the belief that uvloop defers writes to the iteration's end. It does not, so a kill between the two cut that stream.
A test that kills the router as soon as its client has read a chunk failed in about one run of ten. The checkpoint now comes first.

And it registered a socket only when its stream began, so a restart of the standby left every open stream unprotected. The router now keeps its table, and sends a new standby all of its sockets.

## Limits

The standby holds a duplicate of each streaming socket, and relays nothing until a router dies. Killing or restarting it cuts only streams that it has taken over, and SIGTERM finishes those first.

A stream is still cut if its home fails too, if its client had stopped reading, if the standby is down, or if no router of the machine answers within 20 s.
A call that has no reply yet fails at once, and the SDKs repeat it. The standby needs a proxy that terminates TLS, as the generated HAProxy does.

## A machine with one router

A standby knew only its own machine's routers, so the streams of a lone router waited for its restart ([K1561](bugs/K1561.md)). Now each router names up to three other machines of its metro,
in the last slot of its shared table. An older standby ignores that slot, and SIGHUP rewrites it.

| Option | Result |
|---|---|
| Refuse a fleet file with one router on a machine | Rejected. Such fleets exist, and a second router can be down too |
| Call another router's link port | Rejected. The standby would need a router's credentials and its rendering of both APIs |
| The other machine's public API, verified by name | Rejected. Its certificate may name only the fleet's shared URL, or come from a private authority |
| **The same, with the certificate's hash from `generate`** | Chosen. Until a renewed certificate is pushed to all machines, the others skip that one |

The first version read a single replay, and so hung if the other machine failed too ([K1966](bugs/K1966.md)). Now any number of replays can follow each other, each checked against all that the client has.

The other machine sees an ordinary call by ID with the client's key. So it refuses a key that was revoked during the stream, and that stream still waits for a router of its own machine.
