# K389: A clean exit in a prefill left the spawned watchdog and its managed engine running

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** Both ran 40 s after the agent's exit with 0, and the watchdog restarted the engine after its owner's SIGTERM.

**Cause:** The agent left the watchdog running for any charged call, and the watchdog exited only without an engine.

**Fix:** Only the calls of an owner's engine keep the watchdog, because a managed engine dies with it. It then exits by itself once those calls are released ([K386](K386.md)), and work that no gauge shows has had 120 s.

**Test:** The rows for `spawn` in `tests/node/test_exits.py`

**Cost:** Abandoned work that lasts over 120 s after a clean exit has no lease, as for [K194](K194.md). In a home with both kinds of engine, the managed ones run until the watchdog exits.

**Failed attempts:** None.
