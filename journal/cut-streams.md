# Cut streams

## Problem

A stream that a power cut ends is the one error that a stock client sees. Streams were cancelled 2.0 to 2.25 s into a notice of 3 s,
and a home whose budget flapped won new streams each time that it returned.

## Decisions

- Streams now run for 2.3 to 2.55 s, and 0.1 s longer once an engine has been seen to stop quickly. The watchdog still signals by 2.85 s.
  A cancel at 2.8 s would need faster polling, since a lease counts from the last poll, and would leave the engine no time to stop.
- The stop time is learned from streams that are cancelled anyway. A test generation would spend the homeowner's power.
- An announcement only lowers the budget for new work. Enforcement ignores it, so a wrong one cannot break the lease.
- The router [prices a stream's duration](one-cost.md) by the home's risk of a cut.

## Results

| Streams cut | Simulated, the longer notice alone (one seed) | Simulated, with the router's price | Real processes: 60 homes, no link emulation, one run |
|---|---|---|---|
| `realistic.toml`, of about 48,000 | 0.113% | 24, 15, 39 and 26 streams: 0.054% | 1 of 1,605 |
| The same, announced 30 s ahead | | 0 of 18,924 (100 homes, three seeds) | 0 of 1,605 |
| `flapping.toml` | 6.3% | 3 of 13,400 (100 homes, three seeds) | 0 of 1,590 |

The four seeds of the first row ended 4 s after the last cut. The last two ran with later placement weights.

With a random 20% of 40 homes cut every 30 s, all 350 simulated requests of three seeds completed, nearly all of them answers of 30,000 tokens.
On real processes, all 39 completed, with 5,000 tokens and a cut every 5 s. That run and the real flapping run saturated the machine's CPUs.
