# K1275: A client whose network failed behind HAProxy was billed for the whole answer

**Status:** partly fixed

**Rank:** 2

**Issue:** A client whose network fails behind the load balancer pays for up to 30 s of output that it has not received

**Workaround:** Use an `Idempotency-Key`, and fetch the answer again

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A client received about 20 tokens, and was billed 3,000.

**Cause:** HAProxy acknowledged and buffered the output for up to 65 minutes.

**Fix:** The generated frontend has `tcp-ut 30s`. The same run is now billed 1,843 tokens for 25 received.

**Why it remains:** A router sees only the acknowledgements of the load balancer. A shorter timeout would cut the streams of clients that recover.

**Failed attempts:** With `tune.sndbuf.client 16384` and `tune.rcvbuf.server 8192`, HAProxy accepted 81 KB for a client that read nothing, instead of 3.4 MB. That is still about 400 tokens, and it would limit each download to 32 KB in a round trip. It was not kept.

**Test:** `tests/operations/test_generated_balancer.py::test_frontend_closes_a_silent_client_and_identifies_itself`, and `test_router_cannot_write_far_ahead_of_a_silent_client` for the open part
