# K1620: The delete of an expired turn of release 0.9.0 left its items

**Status:** fixed

**Rank:** 2

**Found by:** the fix of [K1090](K1090.md)

**Symptom:** The delete gave 410, and the conversation kept the turn's items.

**Cause:** That release stored no link from a response to its conversation, and an object's name does not give its conversation's ID.

**Fix:** A job scans each metro's conversations, and has the missing links written. An ID with the time 0 names a conversation by its object's name.
The first scan starts five minutes after the upgrade. It is repeated daily, until two scans find nothing.

**Cost:** Each scan reads every conversation, at most 100 a second. Each old turn costs one read and one write.

**Test:** `tests/simulator/test_conversation_jobs.py::test_delete_of_an_expired_turn_of_release_0_9_0_removes_its_items`
