# K1950: A search fails beside a reserved slot while other GPUs isolate suspects

**Issue:** Just after engine crashes, a small fleet answered 429 although it was half empty and had a usable slot

**Status:** fixed

**Rank:** 3

**Found by:** `tests/simulator/test_blame.py::test_crashing_requests_fail_alone_and_their_tenant_is_stopped`, after [partitions](../home-partitions.md) had shifted its random draws

**Symptom:** On 8 homes, a request of the largest tenant searched for 750 ms and got `fleet_busy`. Three GPUs were full, three were isolating suspects, and one engine was restarting. The eighth had a free slot.

**Cause:** That slot belonged to the reserve for smaller tenants. The search kept to the reserve in every round, although the isolated GPUs would soon have many free slots.

**Fix:** While under 60% of the metro's slots are held, new work without an offer ignores the local slot reserve after its third round. The prefill reserve, the reserves of other metros and those that moves leave still apply.

**Cost:** While the other GPUs are isolated, a large tenant can take the slot that a small one would have had.

**Test:** `tests/simulator/test_blame.py::test_request_takes_a_reserved_slot_while_the_other_gpus_are_isolated`

This was one cause of [K661](K661.md). Of 100 seeds, 3 failed before the partitions, 3 with them, and 2 with this fix.
One of those two is no refusal: two crashes hit a valid request at the same token count, so it was blamed.
