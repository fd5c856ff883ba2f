# K197: A stalled stream did not move beside one that progressed

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** It moved after 120 s instead of 10.

**Cause:** The agent took its silence for a preemption inside the engine.

**Fix:** That exception is gone.

**Test:** `tests/node/test_http_clients.py`

**Cost:** A stream that vLLM preempts for longer than `stall_timeout_s` restarts.

**Failed attempts:** None.
