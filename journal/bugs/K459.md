# K459: A repeat got a final 400 in another tenant's overload

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The only home with a large context was down, and another tenant had used up the lookups. 12 of 20 repeats of a completed request got `context_length_exceeded`.

**Cause:** Without a lookup, the router returned admission's refusal, even a final one.

**Fix:** A keyed request's 400 or 404 always follows a lookup, as those from the API's own checks did.

**Test:** `tests/simulator/test_forwarding.py::test_owner_refuses_a_new_request_and_attaches_a_repeat`, without a lookup budget

**Cost:** Only the tenant's CPU budget for refused bodies limits these lookups.

**Failed attempts:** None.
