# K379: Requests waited without a limit for their tenant's read slots

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K352](K352.md) caused it.

**Symptom:** When a tenant's requests referred to responses faster than 32 concurrent reads could load them, they queued instead of getting a busy reply.

**Cause:** The semaphore had no timeout.

**Fix:** A request gets 429 if it is 0.5 s old and waits for a slot. It asks for at most 32 at once, so its own reads never refuse it.

**Test:** `tests/api/test_histories.py::test_request_is_refused_only_for_reads_of_other_requests`

**Cost:** Two requests of one tenant with dozens of references to a distant metro can refuse each other, and need a retry.

**Failed attempts:** None.
