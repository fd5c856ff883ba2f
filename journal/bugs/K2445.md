# K2445: an engine got no guard while an earlier guard waited for a removed one

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A guard waited for a budget that covers a removed engine. The watchdog of its smaller replacement then stopped, and that engine stayed suspended under a budget that covered it.

**Cause:** The second guard could not lock `guard.pid`, and the first had only the old configuration.

**Fix:** A guard that is left with removed engines renames its file to `old-guard.pid`, and keeps only those. The next guard subtracts their reserved watts, as a watchdog does ([K2391](K2391.md)).

**Test:** `tests/node/test_exits.py::test_replacement_gets_a_guard_beside_that_of_a_removed_engine`

**Cost:** None.
