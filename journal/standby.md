# Keeping a stock client's stream through a router's crash

## Problem

A router's crash cut every stream that it served: 0.67 s of traffic with five routers. The homes kept generating, and another router adopted each request,
but a stock SDK cannot resume by ID. Something that outlives the router has to keep the client's connection.

## Design

The standby holds a duplicate of each streaming socket, so the kernel keeps the connection open when the router dies. The router records each write in shared memory:
the socket's offset, and the length and CRC-32 of the SSE frames so far. After the router's exit, the standby reads the kernel's own count of written bytes, and selects the checkpoint with that offset.
It asks another router for a replay of the same attempt, checks the replay's beginning against the CRC, and relays the rest.

- **No splice.** The call names the attempt, so a moved request gets 409. The CRC is a second guard. Only a client without output follows `next_attempt`.
- **One bill.** The dead router's receipt dies with it. The replay's router reports the whole delivery, as for any resume.
- **A replay from the first byte,** instead of `starting_after`, needs no knowledge of either API, and keeps the Node helpers' last chunk, which depends on all earlier ones.
- **Eight checkpoints,** because uvloop sends an iteration's writes at its end. A stream whose client has stopped reading matches none, and is cut as before.
- **An immediate adoption.** A router that is asked for a stream, and whose dial to the owner is refused, takes the request over at once. It used to wait 2 s for the home's report, which made every stream late that had no token yet.

A first version called `shutdown` on uvloop's socket object, which raises. Every resume test passed, and each closed connection leaked a descriptor. A test now counts the standby's sockets.
