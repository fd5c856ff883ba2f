# K2371: The guard left an engine suspended that its owner had removed from the home

**Status:** fixed

**Found by:** an independent model-run test on real processes. The guard of [K194](K194.md) caused it.

**Symptom:** After a clean stop, the owner replaced the engine in the file and started the home. The old engine was stopped 3 s later, for good.

**Cause:** The guard left as soon as any watchdog ran, and that one replaced only its own engines' stop timers.

**Fix:** The guard releases each engine whose record the new watchdog has not written, after the end of any suspension. A watchdog that reloads its configuration starts a guard too.

**Test:** `tests/node/test_exits.py::test_engine_that_has_left_the_home_keeps_running`

**Cost:** Such an engine is under no lease from then on, although it may still finish a cancelled prefill.
