# K369: a SIGTERM to the agent's process group stopped the owner's Ollama for good

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** After a cancelled stream, Ollama was suspended seconds after an exit with status 0.

**Cause:** Without calls, the spawned watchdog exited before the agent had recorded its clean exit, and left the stop timer armed for the abandoned work.

**Fix:** It also waits for the agent's exit if an owner's engine is suspended or may have work.

**Test:** The rows with `stop_both` in `tests/node/test_exits.py`. The guard of [K194](K194.md) has replaced that wait.

**Cost:** In that state, a SIGTERM to the watchdog alone takes effect after 70 s, or at a second signal.

**Failed attempts:** None.
