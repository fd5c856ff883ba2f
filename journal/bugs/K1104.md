# K1104: an acknowledged turn could fail as never acknowledged

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run check, which paused a metro's routers for 6 s

**Symptom:** A turn without an idempotency key got its ID, and then failed with `request_not_acknowledged`.

**Cause:** Such a turn is held until its conversation lists it. The call that releases it gave up at the first 503, and later after 15 s. It then returned the ID, so that a retry would not double the turn.

**Fix:** An unconfirmed release gives 503 without the ID. For a call without a key it is `turn_unconfirmed`, which no SDK retries, because the turn may run.

**Test:** `tests/simulator/test_conversation_jobs.py::test_turn_whose_release_is_unknown_gets_no_id_before_its_refusal`, and `tests/simulator/test_sdk_retries.py::test_turn_whose_release_had_no_reply_is_not_retried`
