# K243: Accepted long prompts got a final 400 while the only large home restarted

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A restart of 2 s failed running and queued requests that only that home's context could hold.

**Cause:** The largest context was that of the linked homes, so a small home's overflow was final.

**Fix:** A request stores the largest context at its admission. An overflow on a smaller one makes it wait for a larger, as for any home. A new
request that arrives during the restart is still judged by the linked homes.

**Test:** `tests/simulator/test_contexts.py`

**Cost:** If the large home never returns, the request waits for its hour and ends with `no_capacity`.

**Failed attempts:** None.
