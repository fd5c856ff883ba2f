# K244: After an engine crash, its requests restarted one at a time for each GPU

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Ten generations of 10 s started again after 0, 10, 20 and up to 90 s, beside 23 idle slots.

**Cause:** Every request of the engine became a suspect, and a GPU ran one suspect at a time for its whole generation.

**Fix:** Suspects share a GPU if each reaches the point of its crash at least 4 tokens after the others, so a repeated crash still names one request.
The same ten now start within 1.8 s.

**Test:** `tests/simulator/test_crash_isolation.py::test_requests_of_a_crashed_engine_restart_while_slots_are_free`

**Cost:** A second crash now also restarts the suspects beside it. Those, requests that a crash hit within 32 tokens, and flex work still start only
on a GPU without suspects ([K23](K23.md)).

**Failed attempts:** None.
