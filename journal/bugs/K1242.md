# K1242: 8,192 cancelled turns ended a conversation for good

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A conversation without items refused every turn.

**Cause:** The IDs of failed turns, which a delete needs, were never dropped.

**Fix:** At the limit, a turn drops the oldest IDs whose responses have expired, and a delete of a response drops its ID. docs/api.md now lists the limit, which still applies to 8,192 unexpired failures.

**Test:** `tests/simulator/test_conversation_jobs.py::test_expired_failures_do_not_end_a_conversation`
