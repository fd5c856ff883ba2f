# K67: An hour of retention at full load is unverified

**Status:** open; the manual claims no such run

**Found by:** the project's records

**Symptom:** `scripts/soak` last ran on 0.3.0, and no seed of random faults lasts until outcomes expire.

**Cause:** The run needs many idle cores.

**Fix:** None. docs/journal.md and docs/simulator.md state both gaps.

**Test:** None: it is a statement in the manual.

**Cost:** None.

**Failed attempts:** The run was not tried.
