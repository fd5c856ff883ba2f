# K1130: two delays that a review found by reading

**Severity:** availability

**Issue:** Until a new spend limit's costs are read, long requests can count up to four times, which causes temporary refusals. Stuck retries of one conversation delay those of others

**Workaround:** Retry

**Status:** open

**Found by:** a model-run review. Neither was reproduced.

**Cause:** `MonthlySpend` records a running reservation at each report, and adds their sum while no metro has answered. All tenants share the queue of `conversations/retries.py`, which sleeps 0.5 s after each failure.

**Failed attempts:** None.
