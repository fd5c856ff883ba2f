# K447: A router reports ready through a metro of weight 0

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K421](K421.md) extended it to idle routers.

**Symptom:** A router without homes was ready, and refused every request.

**Cause:** `has_ready_router` ignored the weights.

**Fix:** Only a metro with a weight or a fixed tenant counts. Without the latter, a load balancer would cut off a tenant whose metro is the only one that works.

**Test:** `tests/simulator/test_metro_changes.py::test_metro_of_weight_0_makes_an_entry_ready_only_with_a_fixed_tenant`

**Cost:** Such a router is unready although it could forward the later turns of a drained metro's conversations.

**Failed attempts:** None.
