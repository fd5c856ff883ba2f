# K1272: An appended turn was not billed

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 60 tokens were readable in a conversation, and 1 to 3 were billed.

**Cause:** The receipt was sent only after the append, by the call that made it, which could end first.

**Fix:** A turn's commit records its append and bills it.

**Test:** `tests/simulator/test_conversation_jobs.py::test_turn_is_billed_whole_although_its_stream_was_closed`
