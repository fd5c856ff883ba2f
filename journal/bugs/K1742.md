# K1742: A changed system message made a tool loop's resent items new

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K1219](K1219.md)

**Symptom:** With the time in its system message, a tool loop doubled its question and separated each call from its result.

**Cause:** Resent items were sought only at the input's beginning, or after an unchanged system message.

**Fix:** Leading system messages are judged separately. Items before a stored ID or an open call are also recognized if later items were added.

**Test:** `tests/api/test_resent_items.py::test_changed_system_message_is_new_and_the_resent_items_after_it_are_not`
