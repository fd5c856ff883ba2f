# K553: A stopped second GPU hid that a home's first engine works

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K527](K527.md) caused it.

**Symptom:** A tenant crashed the first engine 18 times in 110 s without `crash_limit_exceeded`.

**Cause:** A record does not name the GPU that crashed, so each GPU needed a completion.

**Fix:** The router remembers which GPU crashed. After an adoption or a new link, it still needs a completion of each.

**Test:** `tests/simulator/test_waiting_work.py::test_crashing_tenant_is_refused_although_the_second_gpu_of_the_home_is_stopped`

**Cost:** None.
