# K2361: A write by release 0.9.0 hid a large turn from its deletes

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K1224](K1224.md), which caused it

**Symptom:** After an old router had updated such a conversation, a deleted item was still listed, and the conversation's delete left the turn's text.

**Cause:** That release drops the list of separately stored turns, and keeps their stubs.

**Fix:** The stubs count too. If an old router deletes the turn itself, the daily scan of [K1620](K1620.md) erases its document. That scan ends one or two days after the last unlinked turn.

**Test:** `tests/simulator/test_conversation_jobs.py::test_overflow_is_erased_after_a_write_of_release_0_9_0`
