# K1620: The delete of an expired turn of release 0.9.0 leaves its items

**Status:** open

**Rank:** 2

**Issue:** Deleting an expired response gives 410 and leaves its items, if release 0.9.0 has appended them to its conversation

**Workaround:** Delete the items themselves

**Found by:** the fix of K1090

**Cause:** That release stored no link from a response to its conversation ([K1090](K1090.md)). An object's name does not give its conversation's ID, so only a scan of all the tenant's conversations in all metros could find the items.

**Test:** `tests/simulator/test_conversation_jobs.py::test_delete_of_an_expired_turn_without_a_link_removes_its_items`

**Failed attempts:** None was built.
