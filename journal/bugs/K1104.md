# K1104: an acknowledged turn could fail as never acknowledged

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run check, which paused a metro's routers for 6 s

**Symptom:** A turn without an idempotency key got its ID, and then failed with `request_not_acknowledged`.

**Cause:** Such a turn is held until its conversation lists it. The call that releases it gave up at the first 503, and later after 15 s. It then returned the ID, so that a retry would not double the turn.

**Fix:** An unconfirmed release gives 503. The conversation lists the turn as [unclaimed](../owed-conversation-work.md#an-sdks-automatic-retry), so an SDK's retry gets it if it has run.

**Test:** `tests/simulator/test_conversation_jobs.py::test_turn_whose_release_is_unknown_gets_no_id_before_its_refusal`, and `tests/simulator/test_sdk_retries.py::test_retry_gets_the_turn_whose_release_had_no_reply`
