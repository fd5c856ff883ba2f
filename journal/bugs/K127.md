# K127: Flex prompts that fitted no GPU blocked all later ones

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With the only large home out of power, 16 long prompts kept short ones, also other tenants', from idle GPUs.

**Cause:** A pull tested only 16 tenants and 16 requests of each, and unsuitable requests stayed first.

**Fix:** A tenant's requests are grouped by what decides their suitability: the least context among the GPUs that they fit, their excluded homes, and
whether they may leave the metro. A pull tests the first of each group, of all tenants.

**Test:** `tests/simulator/test_flex_queue.py::test_prompts_that_fit_no_usable_gpu_block_no_other`

**Cost:** A pull that finds nothing visits every waiting tenant.

**Failed attempts:** None.
