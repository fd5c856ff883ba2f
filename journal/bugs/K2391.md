# K2391: a guard resumed a removed engine during a partial cut

**Status:** open

**Rank:** 3

**Issue:** A suspended engine that you remove from `node.toml` resumes once the budget would cover it alone, even beside the home's other engines

**Workaround:** Stop the engine when you remove it

**Found by:** an independent model-run test

**Symptom:** With a budget of 420 W, the removed engine and its replacement computed at 536 W.

**Cause:** The guard of [K2371](K2371.md) enforces the whole lease on the removed engines, and the new watchdog enforces it on the others.

**Test:** None. The tests of exits run one engine.

**Failed attempts:** None.
