# K475: Waiting requests made their tenant get 429 from idle GPUs

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** 11 long prompts waited for the only home with a large context, which had no power. Their tenant's short requests got 429 (30 of 30) beside 12 idle slots.

**Cause:** A request that waits to move counted against all slots of the metro, also those whose context is too small for it.

**Fix:** At each tick, `Ticket.record_wait` takes such a request out of `SlotShares` if the only slots left are free ones of smaller GPUs.
With one context size the count is unchanged.

**Test:** `tests/simulator/test_waiting_work.py::test_long_prompts_that_wait_leave_a_small_gpu_to_their_tenant`

**Cost:** A new request that is admitted for a small GPU can take a large one's slot before a waiting request does.

**Failed attempts:** By reasoning only: counting no waiting request would let new work compete with moved work in every reclaim.
