# K1242: 8,192 cancelled turns ended a conversation for good

**Status:** partly fixed

**Rank:** 3

**Issue:** A conversation refuses turns while it has 8,192 failed or cancelled responses that have not expired

**Workaround:** Delete some of those responses

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A conversation without items refused every turn.

**Cause:** The IDs of failed turns, which a delete needs, were never dropped.

**Fix:** At the limit, a turn drops the oldest IDs whose responses have expired, and a delete of a response drops its ID. docs/api.md now lists the limit, which still applies to 8,192 unexpired failures.

**Test:** `tests/simulator/test_conversation_jobs.py::test_expired_failures_do_not_end_a_conversation`. The open part is in the test after it.

**Failed attempts:** Erasing the oldest failed response at the limit made it give 410 within its retention, although nobody had deleted it. Dropping only its ID would hide its text from the conversation's delete.
