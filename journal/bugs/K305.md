# K305: SIGTERM to the agent's process group cuts its streams at once

**Status:** open

**Found by:** an independent model-run test

**Symptom:** With a spawned watchdog and a managed engine, SIGTERM to the process group, as from a shell's `kill %1`, ended a stream with `attempt_abandoned` instead of giving it 60 s. SIGINT and SIGHUP to the group, and SIGTERM to the agent alone, do not.

**Cause:** `node/watchdog/launcher.py` keeps the watchdog in the agent's process group, and `run_watchdog` in `cli/node.py` ignores SIGINT but stops on SIGTERM. The watchdog's exit kills the engine.

**Fix:** None yet.

**Test:** `tests/known_issues/test_engine_lifecycle.py::test_stream_finishes_after_sigterm_to_the_agents_process_group` (an expected failure).

**Cost:** None.

**Failed attempts:** No fix has been attempted.
