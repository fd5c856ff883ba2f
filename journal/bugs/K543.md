# K543: A call never leaves a router that answers only its probes

**Status:** open

**Found by:** an independent model-run test. The fix of [K515](K515.md) caused it.

**Symptom:** The path to the first of two routers dropped packets above 1,400 bytes. A call without a stream had neither an answer nor an error after 100 s. Before that fix it took 15 s, as a stream still does.

**Cause:** The small probe succeeds, which keeps the router and restarts `recovery_timeout_s`. The client cannot tell a long answer from a body that never arrived.

**Fix:** None.

**Test:** `tests/known_issues/test_silent_router.py`

**Cost:** None.

**Failed attempts:** None. An untried design probes the next router first, and moves only if that answers. It would also move a client from a healthy router to one behind such a path.
