# K207: Polls of an unreachable metro blocked a tenant's other calls

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** While a tenant polled IDs of a metro that dropped packets, its fetches for a healthy metro waited 30 s and got 429.

**Cause:** Each poll dialled again, and held one of the tenant's 16 query slots for a second.

**Fix:** If the latest dial of every address of the metro timed out in the last 2 s, a client's new call gets `metro_unavailable` at once, and the
dials are repeated in the background. Open streams and receipts still wait.

**Test:** `tests/simulator/test_calls_between_metros.py::test_new_call_does_not_wait_for_a_metro_whose_dials_time_out`

**Cost:** A call can get that 503 for up to 2 s after the metro has returned. Polls still hold slots in the first seconds of an outage, as do those of
a silent owner in the same metro until its requests are adopted.

**Failed attempts:** None.
