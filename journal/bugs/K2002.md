# K2002: Keys that arrive while a new fleet's metros join overload the first metros

**Issue:** If keyed calls begin while only a few metros of a large fleet have started, those vote on most keys for 26 hours

**Workaround:** Send keyed traffic only once `forwarding show` lists every metro as `settled`

**Status:** partly fixed

**Rank:** 2

**Found by:** a run of `scenarios/fleet.toml` on 253 machines

**Symptom:** A slow object store ([K2001](K2001.md)) delayed the last metros until the load had begun. 28 sets of voters stayed in force. At one entry machine, up to 73% of the keyed calls in 5 s then got 429 or 503, against about 1% of the others.
With a faster store, the same fleet had one set about 55 s after its start.

**Cause:** Each metro's first journal adds a set, and a key must win in every set until all metros have settled a later one. A metro computed its settlement only in a later pass. One that joined under load had claims by then, and so kept every set in force, also those from before the first key.
That the votes overloaded the first six metros is inferred from the sets, and was not measured.

**Test:** `tests/simulator/test_joining_metros.py`, with the expected failure

**Failed attempts:** No first set until every listed metro has a journal. Each metro then decides alone meanwhile, so a key can run in two, and afterwards all must vote: 14 to 15 voters for each key.

**Fix:** A metro settles its first version before it can take a claim, and each later one directly after the change. In a simulated fleet of 16 metros, keys began once 13 had joined, on three seeds:

| Object store | The busiest metro's share of the keys, before | After | Voters for each key, before | After |
|---|---|---|---|---|
| 20 to 150 ms | 31 to 100% | 28% | 4.3 to 7.7 | 4.1 |
| 100 to 600 ms | 100% | 39% | 7.7 | 5.0 |

With one set, the share is 19%. The fleet of 253 machines has not run again.

**Why it remains:** The earliest keys are stored only at the metros that existed. Until they expire, a new key must be checked against those, as after any growth of a fleet.
