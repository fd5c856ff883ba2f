# K2396: a list of items needed a write after a router's crash

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test. The fix of [K2360](K2360.md) caused it

**Symptom:** After a router's crash during a turn without a key, listing that conversation's items gave 503 while the object store refused writes.

**Cause:** A list first recorded that its client had seen each unclaimed turn, so that no retry got it.

**Fix:** The claims are [gone](../owed-conversation-work.md#an-sdks-automatic-retry).

**Test:** `tests/simulator/test_sdk_retries.py::test_items_are_listed_after_a_crash_while_the_store_refuses_writes`
