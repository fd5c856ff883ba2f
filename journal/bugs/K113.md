# K113: The router restarted a buffered tool call after 120 s

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A tool call that took longer never completed.

**Cause:** The router's timeout ignored the agent's 300 s.

**Fix:** Both use one constant. With tools, the router waits 15 s longer than the agent.

**Test:** `tests/router/test_stalls.py`

**Cost:** A home that answers pings but withholds the output of such a request delays it for 315 s.

**Failed attempts:** None.
