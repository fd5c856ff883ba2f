# K507: Moved work took the slots that are reserved for other tenants

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K470](K470.md) caused it.

**Symptom:** When one home returned after a reclaim, one tenant's waiting requests took all 12 slots. A small tenant got 429 until they ended.

**Cause:** All concurrent searches saw the same report of an idle GPU, and each asked the node to keep no slot free.

**Fix:** Such a search ignores only the reserve of prefill time. It keeps the reserved slots, unless that would leave it none.

**Test:** `tests/simulator/test_waiting_work.py::test_moved_work_leaves_the_reserved_slots_of_an_idle_gpu`

**Cost:** None.

**Failed attempts:** None.
