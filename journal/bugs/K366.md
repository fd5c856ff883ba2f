# K366: Deleted text was served in the moments after a restore

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** For up to 0.6 s after a restore, a router that had started after a delete served the deleted text, although the router with that delete was up.

**Cause:** A router asks the peers whose logs have deletes from another cluster. It took the cluster ID from its last heartbeat, so it asked nobody until the next one.
After that heartbeat, it also missed the peers that had no new session yet. Authentication waits for those, but not for a call that is under way or comes from another metro.

**Fix:** An outcome from another cluster than the last heartbeat's is refused. So is the check for a delete, until the 2 s in which running routers rejoin a restored journal have passed.
Until then, and once more, every router reads the sessions with each heartbeat.

**Test:** `tests/simulator/test_erasures.py::test_router_without_the_delete_serves_no_text_right_after_a_restore`.

**Cost:** Those calls get 503 for about 2 s after a restore, as new calls do. So does another metro's call to a router before its first heartbeat and registry read.

**Failed attempts:** The first fix lacked those reads. Only five routers make them otherwise, so in a simulation of nine, one still served the text by a list of sessions from the start of the 2 s.
