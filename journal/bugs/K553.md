# K553: A stopped second GPU hides that a home's first engine works

**Severity:** availability

**Issue:** While a home has a GPU that completes nothing and no other home is usable, requests that crash its engine wait, and their tenant is not refused

**Workaround:** Restore a second home

**Details:** K519 also applies while that engine works, if its home's other GPU of the model completes nothing. A valid request that two early crashes hit there waits too.

**Status:** open

**Found by:** an independent model-run test. The fix of [K527](K527.md) caused it.

**Symptom:** The only home with power had two GPUs of one model, and one engine was stopped. A tenant crashed the other 18 times in 110 s without `crash_limit_exceeded`, while it completed another tenant's 12 requests.
A valid request that two early crashes had hit still waited after 55 s.

**Cause:** A record does not name the GPU that crashed, so each GPU of the model needs a completion before the request returns to that home.

**Fix:** None. It needs the GPU's index in each abandoned attempt of the stored record. The wait ends when a second home is usable, or at the request's timeout.

**Test:** `tests/simulator/test_waiting_work.py::test_crashing_tenant_is_refused_although_the_second_gpu_of_the_home_is_stopped`

**Cost:** None.

**Failed attempts:** By reasoning only: ignoring unusable GPUs would also ignore the faulty engine while it restarts. That, like undoing K527, would fail valid requests, which is worse.
