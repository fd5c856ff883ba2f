# K870: One tenant's counts starved the truncations of others

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Requests of 50 KB at 4 a second made every other tenant's `truncation: "auto"` request on that router fail with 503. No release had this feature.

**Cause:** A tenant was charged by its request's bytes, but a template that indents tools expanded a nested array 225 times. All tenants shared one FIFO queue, and a job that had timed out still ran.

**Fix:** A rendered prompt may have 16 times its request's bytes, and at most 4 Mi characters. Tenants take turns, a job whose caller has left is not started, and the worker's CPU time is charged.

**Test:** `test_prompt_that_the_template_expands_is_refused` and `test_tenants_take_turns_and_pay_for_each_started_count` in `tests/api/test_prompt_sizes.py`

**Cost:** A prompt beyond that size gets 400 from a count, and the estimate in a truncation. A count still waits for one job of each other tenant.

**Failed attempts:** None.
