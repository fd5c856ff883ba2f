# K1230: A turn stayed skipped after its lost metro returned

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The turn was `completed` and billed, and had no items.

**Cause:** A read moved the turn of a lost metro to the unused ones.

**Fix:** Such a turn stays pending, reads pass over it, and its metro reports it on its return.

**Test:** `tests/simulator/test_conversation_jobs.py::test_metro_that_returns_after_it_was_declared_lost_gets_what_is_owed`
