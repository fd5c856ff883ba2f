# K2291: Four tenants' complex bodies make some of another's streams late

**Status:** partly fixed

**Rank:** 3

**Issue:** While several tenants send bodies with tens of thousands of arrays and objects, up to 6% of another tenant's streams are late or refused

**Workaround:** Add routers

**Found by:** `scripts/isolation-benchmark four --duration-s 15`

**Symptom:** A light tenant had 94 to 97% of its streams on time beside complex bodies, and 97% beside nested items. The target is 99%.

**Cause:** Such a body is parsed in one step of 50 to 150 ms, and each tenant could start with several of them.

**Fix:** The check of a body's depth is faster, and tenants with long steps share one burst. Nested items then gave 98.7% in two runs, and complex bodies 94 and 95%.

**Why it remains:** In two later runs, the light tenant had 96% beside complex bodies, 97.3 and 100% beside nested items, and 100% in the three other cases. In the run that traced them, all three misses were refusals in the first 0.5 s. The four tenants' first bursts had stalled the loop, so two searches found no GPU and the router shed one request.
A smaller burst would refuse a tenant that sends a few long histories at once. A body of 360,000 nested arrays takes 50 ms in one call of the decoder, and refusing it would break the documented limit of 1 MiB.

**Failed attempts:** After each long step, the next complex body of any tenant waited for as long again. Nested items had 99.3%. But twice as many complex bodies were then admitted, the router's core rose from 51% to 78 to 88%, and the light tenant had 63, 68 and 95%. It was undone.

**Test:** `tests/api/test_metering.py::test_bursts_of_several_tenants_do_not_fill_the_core`, and `test_step_decodes_a_bounded_number_of_arrays` for the open part
