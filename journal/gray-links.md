# Gray links: detection time, and the router's own lag

## Detection within 2 s

7 of 1,074 detections took up to 2.45 s. An idle link is pinged every 1.2 s, which is one second rounded up to the router's tick. The
verdict then needed two replies, and with 3% loss a reply has no upper bound.

| Option | Result |
|---|---|
| Ping every 1.0 s | Not built: a fifth more pings, and still no bound |
| Count an unresponsive link as detected | Not built: it takes work again between its late reply and the second one |
| **Gray once 0.5 s have passed since the first slow probe was due, whichever probe is pending** | 1.2 s and three ticks, with any loss. One retransmission and a prompt confirmation fit in those 0.5 s |

| 100 homes, 3 routers | Before | After |
|---|---|---|
| Slowest detection in `quarter/gray-links.toml`: real processes, seeds 31 to 33 | 2.14, 2.25, 2.24 s | 1.79, 1.70, 1.77 s |
| Slowest when every link turns gray: simulated, 36 seeds | 4.69 s, and over 2 s in every seed | 1.79 s |
| Busy replies in those 36, of 26,893 requests | 71 | 65 |
| Pings in the whole simulated scenario, three seeds | 59,379 | 59,475 |

Fast but lossy links, simulated for 60 s on each of nine seeds. A link is out of use while it is gray or unresponsive:

| Loss | Times out of use, before and after | Link-seconds out of use |
|---|---|---|
| 1% | 201, 191 | 183, 167 |
| 3% | 1,597, 1,646 | 1,751, 1,733 |

Gray verdicts alone rose by 29 and 39% on three seeds, because an unresponsive link is now gray too, until three fast replies.

The first figures came from a temporary log line. Routers now log each verdict, and the report times those lines. It takes the
last verdict of a fault, so that one which was withdrawn does not count.

## Lag is not link delay

A probe was timed until the router read its reply. With routers stopped for 220 ms again and again, 43 replies on loopback had
deadlines of 968 to 1,296 ms instead of 800.

| Option | Result |
|---|---|
| The kernel's round trip, from `TCP_INFO` | Not built: it ends at a TCP proxy, and misses a slow agent |
| Subtract the loop's lag from each sample | Not built: only an upper bound of the wait is known, so a lagging router would judge gray links healed |
| The possible wait cannot raise an estimate above 60 ms, and cannot lower one | No deadline stretched. But starved routers served fewer requests in time: see below |
| **That, and a second estimate with the lag for pacing and ranking** | Chosen |

The lag had been useful in predictions. Without it a starved router repeated its rounds too soon, and chose slower GPUs. Shares
within 800 ms over 18 s, with all three routers of 100 homes stopped periodically for 12 s:

| Router | Real, stopped 170 of each 200 ms | 0.4.0, alternating with it | Simulated, 250 of each 260 ms, nine seeds (0.4.0: 78.8%) |
|---|---|---|---|
| One estimate | 81.1, 76.3, 83.0% | 85.1, 87.0, 88.4% | 72.8% |
| The second paces the rounds | | | 76.8% |
| And ranks the GPUs | 90.2, 92.0, 92.5% | 89.9, 92.8, 91.1% | 80.8% |

In that simulation only 89% of accepted requests now meet their deadline, against 99.6%. As many start within 800 ms: the stretched
deadlines had hidden the misses.

## The wait in the socket

The same series of stalls let 26 requests start up to 2.3 s late, because the router judged a request's wait by its longest recent
stall. Summing the stalls would refuse every request of a starved router, however briefly it had waited. The router now reads the
wait from `TCP_INFO`. That also counted a pipelined request's wait for the previous response, so it is limited to the time since the
loop last ran without stalls.

Runs since then had 2 to 10 late starts. The probable cause is a stall between the last check and the grant, which for a request
with a key includes its commit.
