# gRPC to etcd

## Problem

etcd's JSON gateway parses each request, and sends it as gRPC to its own port over a second TLS connection. That was 40 to 48% of etcd's CPU time.
An HTTP/1.1 connection also carries one request, so each retry against a stalled member dialled again ([K25](bugs/K25.md)).

## Options

The clients ran side by side against one replica of 3.4.23 with TLS, on uvloop and on two busy cores. Each made 3 x 400 calls, 20 ms apart, with two creations and two outcomes in a call.
The figures include 95 us for the generator.

| Transport | Messages | Client CPU for a call, us | Of that, the messages |
|---|---|---|---|
| Own HTTP/1.1, to the gateway | msgspec JSON | 453 to 490 | 171 |
| grpclib 0.4.9 | protobuf 7.37 | 1,442 to 1,557 | 226 |
| grpcio 1.86, without retries, channelz and bandwidth probes | protobuf | 1,142 to 1,233 | 232 |
| **Own HTTP/2, with hpack** | **protobuf** | 643 to 671 | 232 |
| Own HTTP/2 | Written and parsed by hand | 560 to 592 | 151 |

We would have taken a library that costs a tenth more, but they cost two to two and a half times as much. grpcio also gives a client no access to the server's certificate, which the revocation check needs.
Handwritten messages would save 80 us a call, or under 1% of the servers' time for a stream, so they stay with the library. `schema.py` builds its classes from a table, which needs no compiler and no generated code.

We expected the client to get cheaper too. It did not: etcd sends a window update, the headers with the message, and the status in separate writes, so a call takes 2.6 reads instead of one.

## Details

| Choice | Why |
|---|---|
| The client allows no header table | Each block of headers can then be decoded by itself. Only the last is decoded, through a cache |
| A second connection for bulk calls | A response of megabytes would delay heartbeats |
| A cancellation sends an empty `SETTINGS` frame | Its acknowledgement shows that the path works. A gRPC server closes the connection of a client that pings often |
| A connection that is silent for 1 s after that takes no new call, but finishes its others | A heartbeat may wait 16 s for a slow journal |
| `HashKV` is a call | The gateway had no route for it, so each comparison started `etcdctl` twice |

A new credential takes effect at a restart, as before. Routers still speak HTTP/1.1 to the supervisors.
