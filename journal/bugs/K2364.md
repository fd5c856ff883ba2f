# K2364: A retry ran its turn again if it was late, or another call came between

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K1740](K1740.md)

**Symptom:** After a router's crash during a turn without a key, the SDK's retry appended it again if it arrived over 8 s after the turn's end, or after another call had added or read items.

**Cause:** The first try was appended without a client, and such a retry could not safely be given it.

**Fix:** The first try [does not complete without its client](../owed-conversation-work.md#an-sdks-automatic-retry).

**Test:** `tests/simulator/test_sdk_retries.py::test_retry_adds_one_turn_after_another_call_has_added_an_item`, and the test before it
