# K661: A search can fail beside free slots while suspects block other GPUs

**Severity:** availability

**Issue:** On a small fleet, just after engine crashes, a request can get 429 although a GPU has a free slot

**Workaround:** Retry

**Status:** open

**Found by:** other seeds of `tests/simulator/test_blame.py::test_crashing_requests_fail_alone_and_their_tenant_is_stopped`

**Symptom:** On 8 homes, in 1 or 2 of 12 seeds, another tenant's request got `fleet_busy` within 80 ms. In one such seed, two to four GPUs were isolating a suspect, and at least two others had free slots.

**Cause:** Inferred from the code: a GPU that isolates a suspect for its first 32 tokens reports few used slots, and `GpuAnomalies.is_isolating` covers only suspects of two crashes.
The search therefore ranks such GPUs first, and can spend its rounds on them.

**Fix:** None. A node should report both kinds of isolation, and the cost should treat such a GPU as full.

**Test:** None fails for its present seed.

**Failed attempts:** None.
