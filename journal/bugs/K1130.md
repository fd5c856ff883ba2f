# K1130: two delays that a review found by reading

**Status:** removed with the code that caused them

**Rank:** 3

**Found by:** a model-run review. Neither was reproduced, so neither has a test.

**Symptom:** Until a new spend limit's costs were read, long requests could count up to four times. Stuck retries of one conversation delayed those of others.

**Cause:** `MonthlySpend` recorded a running reservation at each report. All tenants shared the queue of `conversations/retries.py`, which slept 0.5 s after each failure.

**Fix:** `router/limits/spend_ledger.py` counts each request in one sum. [Jobs](../owed-conversation-work.md) that take tenants in turns have replaced the queue.
