# K2526: A router of 0.9.0 gave 503 for responses that were erased while it had no session

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of the fix of [K1783](K1783.md)

**Symptom:** After it had been cut off from the journal during 8 deletes, it gave 503 instead of 410 for all 8.

**Cause:** An erasure kept its segment's length only for the routers that had a session at that moment.

**Fix:** A router remembers which others last ran 0.9.0, until each has a session of a later release.

**Test:** `tests/simulator/test_older_members.py`

**Cost:** If such a router is removed instead, erased zeros keep their space until the others restart, or the segment expires. A router that starts during the old one's absence does not know of it. Keeping the length for every absent router would stop deletes from freeing space after any crash.
