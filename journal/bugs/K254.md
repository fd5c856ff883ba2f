# K254: A home's log quoted customers' messages

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The watchdog's log held a tool call's arguments, from a managed llama-server's error.

**Cause:** The watchdog logged all of the engine's output.

**Fix:** It logs the output only until the engine is ready, before which no request reaches it. The cause of a later exit has only the status.

**Test:** `tests/node/test_engine_log.py`

**Cost:** The log no longer shows why a serving engine crashed.

**Failed attempts:** None.
