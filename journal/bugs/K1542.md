# K1542: A tenant's delete left its conversations' responses

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The text stayed in the archive for 30 days.

**Cause:** Only the conversations' objects were erased.

**Fix:** The cleaner first erases the responses that each document lists.

**Test:** `tests/simulator/test_conversation_jobs.py::test_delete_of_a_tenant_erases_the_responses_of_its_conversations`
