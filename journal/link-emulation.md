# Link emulation

## The problem

Gray links matter because of what TCP does on them: one lost segment blocks a stream for a round trip
or more, and a prompt needs several round trips of slow start. Sleeping in the application shows none
of that, and a TCP proxy would hide the link from `TCP_INFO`. So shaping has to act on packets. The
tool for that is netem, but our development kernel is built without it.

The estimated load for the reference metro at 2x is 50,000 packets/s each way for Hearthline and up to
130,000 for the peers, which send a frame per token.

## What shapes the packets without netem

These figures come from earlier prototypes, at 70,000 packets/s each way from 400 addresses.

| Option | Cores | Excess RTT, p50 | Verdict |
|---|---|---|---|
| VDE wirefilter, one link per class of home | 2.5 | 0.1 ms | Two processes per link; 50 links saturated three cores |
| Delay line in Python, three shards | 1.5 | 1.6 ms | Saturated near 25,000-35,000 packets/s per shard |
| Delay line in C, two shards | 0.9 | 1.6 ms | Chosen |

### Shards and tick

A shard sleeps for a fixed tick between batches. Each cell is one 4 s run of `scripts/links-benchmark`
on a nearly idle 32-core machine: excess RTT p50 / p99 in ms, and cores.

| Shards for 400 homes | Tick | 50,000/s | 130,000/s | 260,000/s |
|---|---|---|---|---|
| 4 | 0.2 ms | 1.1 / 1.7, 1.8 | 2.3 / 4.2, 3.0 | saturated, 8.8% lost |
| 4 | 0.5 ms | 2.0 / 3.0, 1.4 | 3.0 / 8.7, 2.8 | saturated, 4.9% lost |
| **8** | **0.2 ms** | 1.0 / 1.5, 2.5 | 1.1 / 1.7, 3.5 | 1.3 / 1.9, 4.2 |
| 8 | 0.5 ms | 1.9 / 2.6, 1.8 | 2.1 / 3.2, 3.3 | 2.6 / 3.7, 4.0 |
| 8 | 1 ms | 3.3 / 4.7, 1.7 | 3.8 / 5.7, 3.2 | 3.6 / 6.1, 4.1 |

We began with four shards. They carry the peers' rate, but at about 70% of a core each and with twice
the excess that Hearthline's rate sees, which would bias the comparison. Eight shards add the same
delay at both rates and have twofold headroom, for 0.5 to 0.7 core more. A longer tick saves little.

In a saturated run the delay line reported 45,853 drops, exactly the number that the benchmark lost.

### Priority

Two of 120 machines made the first fleet run invalid, with a p99 lateness of 22 and 23 ms at 6 of 8 cores
busy. Their harness processes had waited for a core for 23 to 26% of the time, although the delay lines had
a nice value of -15. The likely reason is that a delay line has a session of its own, and with
`sched_autogroup_enabled` a nice value counts only within a session.

| Beside 3 spinning processes on 2 cores, 10,000 packets/s, three alternating runs | Lateness p99 | Cores |
|---|---|---|
| Nice -15 | 10.8, 10.9, 11.4 ms | 0.4 |
| **`SCHED_FIFO`** | 0.6, 0.7, 0.7 ms | 0.8 to 1.1 |

The cost falls on the other processes: in two of the real-time runs the benchmark's own Python processes
fell seconds behind. A machine that full is invalid by its saturation anyway.

## Topology

- **A namespace for each server**, because etcd and the proxies do not bind a source address, so a
  packet filter on a shared loopback could not tell whose packet it sees.
- **One namespace for all homes of a metro**, with a local route for their prefix. The number of
  devices and processes then hardly depends on the number of homes: a metro of 12,000 builds in 0.5 s,
  one with 400 homes and 153 servers in 1.9 s, and 30 metros of 400 in 10 to 17 s.
- **Routing instead of a bridge.** On a bridge, 150 routers that all talk to each other need 22,000
  neighbour entries, and Linux allows 1,024 for the whole machine by default. Here a device needs one.
- **A partition is one blackhole route** in the metro's gateway. The reverse-path filter makes it drop
  the host's outgoing packets too. It is the same for both backends and needs no nftables.
- **Congestion control is a route metric**, so it needs no machine-wide setting and applies to every
  program. We chose cubic, the default of most distributions. The development kernel's default is BBR,
  which in the prototypes delivered a 20 KB prompt over a gray link in 470 ms against cubic's 753 ms.
- **Anonymous namespaces.** `ip netns add` leaves a mount behind after `kill -9`. A descriptor does not.

## netem with the same semantics

netem can limit a rate by itself, but its queue limit counts packets and includes those in flight, so
it cannot mean "100 ms of queue" for both tokens and prompts. Each link therefore has a tbf below its
netem. One test file runs on both backends. A probe with real TCP, one run each, with netem under qemu
and the delay line on the host:

| Probe | netem | Delay line |
|---|---|---|
| Bulk goodput on 20 and 40 Mbit/s uplinks | 19.0, 38.9 | 19.3, 38.6 |
| RTT during those transfers (30 ms when idle) | 117, 120 ms | 112, 107 ms |
| Gray link, 10 streams of 40 messages/s for 60 s: latency p50 / p90 / p99 | 195 / 453 / 682 ms | 180 / 427 / 629 ms |
| Gaps above 200 ms, per stream and minute | 58 | 53 |

`scripts/netem-check` compares them on a whole scenario:

| 157 scored requests, one run each | netem, guest | TUN, guest | TUN, host |
|---|---|---|---|
| Completed | 157 | 157 | 157 |
| First token within 800 ms | 72.0% | 75.8% | 75.2% |
| First token p50 | 686 ms | 687 ms | 692 ms |
| First token p99 | 2,552 ms | 1,548 ms | 1,393 ms |

At this size the share has a standard error of 3.5 points, and p99 is set by the two slowest requests.
A second TUN run on a heavily overloaded host gave 62.4%, 722 ms and 1,640 ms. Each guest run took
up to 10 minutes on a busy machine.

## What failed

- Closing the network of 30 metros took 34 s, because closing a TUN descriptor removes its device
  synchronously. Persistent devices vanish together with their namespace: 3.5 s.
- Counting lateness from the network's start marked large runs invalid, because starting 1,300 processes
  saturates the machine. The harness now resets the statistics once the cluster is ready.
- A guest on the wall clock passes the link tests but cannot run a cluster. With two CPUs, the router
  spent 149 ms on a request instead of 15 ms, and the first-token p50 was 1,252 ms against 692 ms on the
  host. Halving the load did not help on a busy host (14 of 88 requests failed). Six CPUs were worse:
  366 ms a request, and 67 of 157 failed on netem and 101 on TUN, with late or missing replies. The fix
  was one CPU with `-icount`, which makes the guest's time a count of its instructions.
- One boot of the guest, with eight CPUs, hung in a kernel soft lockup. We did not find the cause, and it
  did not recur. The guest now panics on a lockup, so that the check fails instead of hanging.

## Across machines

[fleet.md](fleet.md#home-links) has the design.

## Parameters and limits

Loss is independent in each direction and not seeded, so 3% loses 5.9% of round trips. There is no jitter. The downlink has at least 200 Mbit/s,
a queue holds 100 ms, and TCP uses `cubic`. Paths inside a home, and between one site's servers, are not shaped.
The limits are 255 metros, each with 1,000 servers and 32,768 homes.

A run is invalid if the emulator overflows on 0.01% of the packets, or is over 20 ms late at p99.
`scripts/links-benchmark` measures it, and `scripts/netem-check` compares both backends.
