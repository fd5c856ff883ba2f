# K24: Waiting prompts were outside a router's bound of 1 GiB

**Status:** fixed. The growth of answers that are already running is [K1643](K1643.md).

**Found by:** the project's records

**Symptom:** Several tenants together could make a router hold 1.4 times 1,000 MiB of flex prompts, and as much of background ones.

**Cause:** The two budgets were constants, separate from `api_memory_limit_mib`. The output of running requests had no common budget.

**Fix:** Calls, prompts, outputs and batch lines share one limit. A tenant's waiting flex prompts beyond 32 MiB stay only in the journal. See [measured-costs.md](../measured-costs.md#memory).

**Test:** `tests/simulator/test_flex_queue.py::test_admitted_prompts_fit_in_1_gib` and `test_waiting_prompts_leave_the_memory_and_return_for_a_grant_or_an_outcome`

**Cost:** Such a flex request needs one more read of the journal. A tenant's running prompts may take about 230 MiB of a router instead of 500.
