# K1310: Tenants shared flex requests, not GPU time

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A tenant with short answers got 1.7% of the slot time. It now gets 52%.

**Cause:** A turn was charged for all tenants' mean output.

**Fix:** The end of an attempt corrects its tenant's virtual time.

**Test:** `tests/batches/test_progress.py::test_tenants_share_flex_work_by_gpu_time`
