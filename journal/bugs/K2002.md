# K2002: Keys that arrive while a new fleet's metros join overload the first metros

**Issue:** If keyed calls begin before a large new fleet has settled, its first metros vote on most keys for 26 hours, and refuse many

**Workaround:** Send keyed traffic only once `forwarding show` lists every metro as `settled`

**Status:** open

**Rank:** 2

**Found by:** a run of `scenarios/fleet.toml` on 253 machines

**Symptom:** A slow object store ([K2001](K2001.md)) delayed the last metros until the load had begun. 28 sets of voters stayed in force. At one entry machine, up to 73% of the keyed calls in 5 s then got 429 or 503, against about 1% of the others.
With a faster store, the same fleet had one set about 55 s after its start.

**Cause:** Each metro's first journal adds a set, and a key must win in every set until all metros have settled a later one. Four metros had not done so when the first keys came. The first set had six metros, which so voted on every key.
This is what remains of [K980](K980.md). That the votes overloaded those six is inferred from the sets, and was not measured.

**Test:** None. The overload needs the rate of a whole fleet.

**Failed attempts:** None. A new fleet could wait for all listed metros before it adds its first set.
