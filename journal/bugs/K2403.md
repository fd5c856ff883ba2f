# K2403: In a rolling upgrade, a keyed turn could get its ID and then fail as unacknowledged

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of a fleet with routers of release 0.9.0

**Symptom:** A keyed turn's call broke at a new router, and its retry through a router of 0.9.0 got the ID. After 30 s the turn failed with `request_not_acknowledged`, and its key ran again.

**Cause:** New routers hold a keyed turn until its conversation lists it, and release 0.9.0 ends only the holds of turns without a key.

**Fix:** A new router's repeat says that it will end the hold (`Query.keeps_hold`). For any other repeat the owner ends it, so the turn runs unheld, as in 0.9.0.

**Test:** `tests/simulator/test_conversation_jobs.py::test_repeat_through_release_0_9_0_ends_the_hold_of_a_keyed_turn`
