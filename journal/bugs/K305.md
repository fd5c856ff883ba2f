# K305: SIGTERM to the agent's process group cuts its streams at once

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With a spawned watchdog and a managed engine, SIGTERM to the process group, as from a shell's `kill %1`, ended a stream with `attempt_abandoned` instead of giving it 60 s. SIGINT and SIGHUP to the group, and SIGTERM to the agent alone, do not.

**Cause:** The spawned watchdog is in the agent's process group, and stopped on SIGTERM. Its exit kills a managed engine.

**Fix:** While calls run, a spawned watchdog waits after SIGTERM for the agent's exit or a second SIGTERM, for at most 70 s. It enforces the lease meanwhile.

**Test:** `test_stream_finishes_after_sigterm_to_the_agents_process_group` in `tests/node/test_engine_lifecycle.py`

**Cost:** SIGTERM to a busy spawned watchdog alone takes 70 s, unless it is repeated.

**Failed attempts:** None.
