# K470: Moved prompts never started on the only GPU that fitted them

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After a reclaim, ten long requests waited beside an idle fleet.

**Cause:** Waiting requests count as their tenant's slots, which put that GPU in the reserve for other tenants.

**Fix:** After four failed searches, a moved request ignores the reserved prefill time, and may use at least one slot, of a GPU that is idle, or that has no prefill and is half free in a half-free metro.

**Test:** `tests/simulator/test_waiting_work.py::test_moved_prompts_use_the_only_gpu_that_fits_them`

**Cost:** Such a prompt's prefill can delay other tenants on that GPU. New requests still respect the reserve, and can get 429. The first fix caused [K507](K507.md).

**Failed attempts:** By reasoning only: not counting the waiting requests would not help a tenant that also has running ones.
