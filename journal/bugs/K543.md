# K543: A call never leaves a router that answers only its probes

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K515](K515.md) caused it.

**Symptom:** The path to the first of two routers dropped packets above 1,400 bytes. A call without a stream had neither an answer nor an error after 100 s. Before that fix it took 15 s, as a stream still does.

**Cause:** The small probe succeeds, which keeps the router and restarts `recovery_timeout_s`. The client cannot tell a long answer from a body that never arrived.

**Fix:** After every four silences, that call alone tries the next router. The client's other calls stay, so K515 does not return for them.

**Test:** `tests/api/test_client.py::test_call_leaves_a_router_that_never_receives_its_body`

**Cost:** It takes 60 s, instead of the 15 s before that fix. A healthy call of over 60 s loses up to 17 s if the next router hangs.

**Failed attempts:** None.
