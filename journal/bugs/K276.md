# K276: A request for another GPU suspended a live stream

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Under a constant budget, a stream got `attempt_abandoned`, because a client of its gaugeless engine had cancelled earlier.

**Cause:** The agent asked for the power of abandoned work, but the watchdog can suspend only a whole engine.

**Fix:** Abandoned work counts as needed while its engine has an uncancelled call.

**Test:** `tests/node/test_unseen_work.py`

**Cost:** The other GPU offers no slot until that stream ends, if the budget does not cover the abandoned work too. That work is still overcounted ([K283](K283.md)).

**Failed attempts:** None. Serving both requests was rejected: nothing shows that the cancelled call has ended, so it could exceed the lease.
