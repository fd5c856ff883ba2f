# A delivery is what the client's TCP has acknowledged

**Problem.** A delivery decides a bill, and the erasure of `store: false` text. The router counted what it had written, and then added a check for each buffer in which the bytes could still be:
its own, the TLS transport's, the hidden one below that, and the kernel's. Each check left a case or caused one ([K422](bugs/K422.md), [K423](bugs/K423.md), [K437](bugs/K437.md),
[K522](bugs/K522.md), [K550](bugs/K550.md), [K555](bugs/K555.md)).

**Decision.** `router/api/channel.py` counts the bytes that it gives to the socket, and compares that offset with the kernel's `tcpi_bytes_acked`. A stream records its token count at the end of each write.
One rule replaces the checks for a full send buffer, for a FIN before a write, for a reset during a wait and for a stall.

- TLS runs on `ssl.MemoryBIO` over the plain transport, because the loop's TLS transport does not reveal its ciphertext's offsets. That also removed its read buffer of 256 KiB for each connection, and the accounting of it ([K74](bugs/K74.md)).
- The kernel signals no acknowledgement, so a timer polls after 50 ms, and then with a doubling delay. The handler does not wait, so the next call on the connection starts at once.
- A connection closes only after the acknowledgement. A client that closes with an unread `close_notify` sends a reset, and Linux ignores the acknowledgement number of a reset.
- An aborted connection is reset, so that the kernel does not deliver later what was not counted.

| Rejected | Why |
|---|---|
| `SO_TIMESTAMPING` with `TX_ACK` | It signals through `EPOLLERR`, which the event loop takes for a failed socket |
| `SIOCOUTQ` | It is relative to the transport's buffer, which uvloop empties at an error |
| Waiting in the handler | A pipelined call would wait for the 40 ms of a delayed acknowledgement |
| Counting sent bytes after every reset | It bills replies that a network has lost ([K1721](bugs/K1721.md)). |
| Counting the fourth reset in a row | A client that lets every fourth reply end normally pays for no other ([K680](bugs/K680.md)), and a network that resets every call is billed |
| Checking the path before every reply | It adds a delayed acknowledgement, 40 to 200 ms, to every blocking call |

**Resets.** A client's reset and a NAT's differ in one way: the NAT has lost its state at some time during the call, and resets any packet. So for a tenant with an unacknowledged reset in the last day, a router that has not heard the client for 0.1 s first sends a byte without text, and waits for its acknowledgement.
A reset then counts only within 0.35 s and a round trip of the client's last packet, by `tcpi_last_ack_recv`. Other tenants, and calls through the generated HAProxy, pay one lookup.

The router cannot see whether the client's program has read its kernel's buffer, nor what a proxy has passed on.

**Cost.** One core served 1,200 streams of 31 chunks from a scripted service, 100 at a time, on keep-alive connections. Old and new ran alternately on a busy VM.

| CPU µs for a stream | Before | After |
|---|---|---|
| Plain | 1,085, 1,087, 1,138 | 1,073, 1,174, 1,140 |
| TLS | 1,578, 1,653, 1,644 | 1,605, 1,676, 1,708 |

That is about 40 µs, or 1% of a router's whole cost for a stream. All 320 replies to curl counted as delivered, directly and through the generated HAProxy configuration, with and without `Connection: close`.
