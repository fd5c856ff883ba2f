# K2396: a list of items needed a write after a router's crash

**Status:** open

**Rank:** 3

**Issue:** After a router's crash during a turn without a key, listing that conversation's items gives 503 while the object store refuses writes, until one list has succeeded

**Workaround:** Send an `Idempotency-Key` with each turn

**Found by:** an independent model-run test. The fix of [K2360](K2360.md) caused it

**Cause:** A list first records that its client has seen each unclaimed turn, so that no retry gets it. It does that also for a turn that is too old for any retry.

**Test:** `tests/simulator/test_sdk_retries.py::test_items_are_listed_after_a_crash_while_the_store_refuses_writes`

**Failed attempts:** None.
