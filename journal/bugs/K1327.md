# K1327: A disconnect during a turn leaked its conversation

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** 285 disconnects took a router from 91 to 348 MiB.

**Cause:** The request's callback for its acceptance formed a cycle, which only a refusal broke. The collector counted objects, not bytes.

**Fix:** The callback is cleared after every handler. A router also collects when its resident memory grows.

**Test:** `tests/sweep/test_route_resources.py::test_route_leaves_no_charge_and_no_large_garbage` and `tests/router/test_memory.py::test_few_cycles_are_collected_once_they_hold_much_memory`
