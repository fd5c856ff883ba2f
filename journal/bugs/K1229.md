# K1229: A partition longer than the retention dropped a completed turn

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** With a retention of 300 s and a partition of 320 s, a billed turn had no items.

**Cause:** The retry kept only the ID, and the outcome expired.

**Fix:** The turn's metro keeps a copy of the outcome while its append is owed. See [owed work](../owed-conversation-work.md).

**Test:** `tests/simulator/test_conversation_jobs.py::test_unread_turn_is_appended_and_billed_and_outlasts_its_response`
