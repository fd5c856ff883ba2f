# K1104: an acknowledged turn could fail as never acknowledged

**Rank:** 2

**Issue:** If its metro is unreachable for over 15 s just after accepting it, a conversation's turn without an idempotency key can get its ID, and then fail unbilled with `request_not_acknowledged`

**Workaround:** Send an `Idempotency-Key`, or submit the turn again

**Status:** partly fixed. An outage of 2.4 s used to suffice.

**Found by:** an independent model-run check, which paused a metro's routers for 6 s

**Cause:** Such a turn is held until its conversation lists it. The call that releases it gave up at the first 503, and is now repeated for 15 s.

**Why it remains:** After that time the router cannot know whether the release has committed. With the ID, the client can read the outcome, which shows it.

**Test:** `test_release_is_repeated_after_a_503_until_its_timeout`. The open part is in `tests/simulator/test_conversation_jobs.py::test_turn_whose_release_is_unknown_gets_no_id_before_its_refusal`.
