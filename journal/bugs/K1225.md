# K1225: A conversation's delete left its prewarm response

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The prewarm still listed the message.

**Cause:** The document did not list a prewarm.

**Fix:** A prewarm is held until the document lists it as UNUSED.

**Test:** `tests/simulator/test_conversation_jobs.py::test_delete_erases_a_prewarm_and_leaves_nothing_that_keeps_the_metro`
