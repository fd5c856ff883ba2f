# K2375: The guard suspends the owner's engine if the panel stops too

**Status:** open

**Rank:** 3

**Issue:** If you stop the panel within 120 s after the watchdog, your own engine can stay suspended until the panel returns

**Workaround:** Send SIGTERM to the guard that `hearthline node status` names

**Found by:** an independent model-run test on real processes. The fix of [K194](K194.md) caused it.

**Symptom:** After a clean stop of agent and watchdog, the owner stopped the panel's server within 120 s. The idle engine, which had once had a cancelled request, stayed suspended, and nothing named the cause.

**Cause:** A silent panel is a cut to 0 W, and the engine may still have work.

**Fix:** `hearthline node status` names the guard and the command that releases the engine.

**Test:** The expected failure `tests/node/test_exits.py::test_engine_runs_after_a_clean_stop_of_the_home_and_its_panel`

**Cost:** None.

**Why it remains:** A stopped panel and a cut that silences it look the same. Releasing the engine would run its possible work above the lease, which was K194.

**Failed attempts:** A prototype's guard kept the panel's last answer during a silence, if the agent had exited cleanly. On real processes the idle engine then stayed running. But an engine that ignores a disconnect generated 248 tokens in the 5 s after a silent cut's deadline, which is [K194](K194.md) again. The engine's CPU time is too weak a sign to separate the two: that mock, which sleeps while its GPU would work, used 1% of a core.
