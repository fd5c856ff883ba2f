# K24: Waiting prompts are outside a router's bound of 1 GiB

**Severity:** availability

**Issue:** Waiting flex and background prompts can add 2.8 GiB to a router's 1 GiB, and each running request 4 MiB

**Workaround:** Size the router's memory for them

**Status:** open

**Found by:** the project's records

**Symptom:** Several tenants together can make a router hold 1.4 times 1,000 MiB of flex prompts, and as much of background ones. This is reasoned: no
router has run out of memory in a test.

**Cause:** The two budgets are constants, separate from `api_memory_limit_mib`. The output of running requests has no common budget.

**Fix:** None.

**Test:** `tests/simulator/test_flex_queue.py::test_admitted_prompts_fit_in_1_gib` shows what admission accepts. It does not measure memory.

**Failed attempts:** None was run. Budgets that fit in 1 GiB would refuse the flex batches of 500 MiB that release 0.7.0 documents. Reading a queued flex prompt from the journal at its grant would remove one budget, but not that of background prompts or the output.
