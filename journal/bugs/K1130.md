# K1130: two delays that a review found by reading

**Severity:** availability

**Rank:** 3

**Issue:** Until a new spend limit's costs are read, long requests can count up to four times, which causes temporary refusals

**Workaround:** Retry

**Status:** partly fixed

**Found by:** a model-run review. Neither was reproduced.

**Cause:** `MonthlySpend` records a running reservation at each report, and adds their sum while no metro has answered.

**Fixed:** One conversation's stuck retries delayed those of all tenants. Jobs that take tenants in turns have replaced their shared queue.

**Failed attempts:** None.
