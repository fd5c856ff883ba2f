# K1244: A refused keyed turn ran unbilled

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 8 of 24 concurrent turns got 429, and generated all their tokens.

**Cause:** A keyed turn was not held, so nothing could end it.

**Fix:** Every stored turn is held until its conversation lists it. A refusal ends it, and frees its key.

**Test:** `tests/simulator/test_conversation_jobs.py::test_running_turns_reserve_their_space_and_refused_keyed_ones_do_not_run`

**Cost:** One more commit for a keyed turn. Its repeat after a refusal generates again.
