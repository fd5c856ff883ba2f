# Gray links: detection, the return to work, and the router's own lag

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

## Refusals when every link turns gray

A trace of each refused search showed three causes. The figures are means of eight simulated seeds with 200 requests, a third of them before the fault.

| Change, each added to the ones above | Refused | Within 800 ms |
|---|---|---|
| None | 50 | 103 |
| A search whose first reply is slow extends its default deadline, which was set before the median link showed the change | 19.5 | 108 |
| The first round ends in time for a second, which had missed the 750 ms by 10 ms | 17.8 | 90 |
| **Nodes are not asked to wait for the target.** They queued behind holds that outlast the search | **2.6** | 96 |
| The last change without the second round | 13.3 | 104 |
| The last change only in the second round | 11.5 | 86 |
| All, with at most 3 reservations in a round; without queueing for a slot | 3.4; 3.0 | 97; 96 |

Accepted requests delay each other, so fewer refusals cost some first tokens within 800 ms. On `peak/gray-links.toml` at an eighth of its size, two seeds had
36 and 25 refusals before, and 0 and 1 after. They lost 5.9 and 5.5 s of traffic before, and 5.9 and 5.7 s after.

Load must not extend a deadline. So a slow reply counts only if the search had also asked a link that it believed to be fast, or if the median agrees.

## Work within 30 s of healing

At 1x, the report said that some healed homes got no work for over 30 s. The guess was leftover state: a round trip, a penalty or
a stale report. There was none. From 3 to 5 s after the healing, each class's mean round trip was within 0.1 ms of its value before the fault,
and its penalty within 2 ms. Engine starts from 3 to 20 s after the 20% event of `quarter/gray-links.toml`, for a home with one GPU (simulated, seeds 201 to 233):

| GPU | Never gray | Healed |
|---|---|---|
| RTX 3060 | 2.8, and none in 8% of the homes | 2.6, and none in 7% |
| RTX 4070 | 5.4 | 5.4 |
| RTX 3090 | 12.5 | 12.0 |
| RTX 4090 | 12.4 | 12.5 |
| RTX 5090 | 26.0 | 25.0 |

There were two other causes.

1. **The report was wrong.** An event's targets include permanently gray homes, which never heal and rightly get no streams. They
   made `return_max_s` infinite after every event on all links. It now omits them, as the times of detection and healing did.
2. **An RTX 3060 rarely ranks best**, gray or not. With the corrected figure, 13 of 3,947 healed homes waited over 20 s, all of that class, and one for 37.6 s.

| Option | Result |
|---|---|
| Count the verdict as the return | Not built: a ping shows nothing about prompts and tokens |
| Give every idle home a request every 20 s | Not built: at a light load, most requests would be placed that way |
| Prefer a home as soon as it heals | Not built: most homes have work within a second anyway, and a flapping link would attract work |
| **From 5 s after the healing, prefer an idle home once, for a request that it can start within 500 ms** | The slowest of the 3,947 took 15.3 s |

After the healings, 10 of 86,578 requests missed 800 ms, against 9 before. The median first token in those seconds rose from 261 to 266 ms.
On real processes, alternating on seeds 8601 to 8603, the slowest home took 6.0, 6.9 and 6.6 s. With release 0.5.0 and the corrected figure it
took 7.7 s, more than the run's last 20 s, and 21.8 s.
A home still waits if no request suits it: an RTX 3060 needs a prompt below about 650 tokens.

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
