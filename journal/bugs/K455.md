# K455: A cancelled request paid for messages that its template dropped

**Status:** fixed

**Found by:** an independent model-run test on a real Ollama

**Symptom:** With a template that has no branch for the role `tool`, a conversation cost 54 prompt tokens if it completed, and 591 if it was cancelled.

**Cause:** The fix of [K405](K405.md) still counted tools' results. A template can also drop a later system message, or render the first only inside a final message of the user.

**Fix:** The estimate omits tools' results. It counts a system message only if that is first, and the user's is last.

**Test:** `tests/router/test_billed_estimates.py`

**Cost:** That text is free in a cancelled request ([K280](K280.md)).

**Failed attempts:** None.
