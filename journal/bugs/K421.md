# K421: An idle router that could forward stayed unready

**Status:** fixed

**Found by:** an independent model-run test.

**Symptom:** A router restarted in a metro with a weight and no linked home. `/readyz` gave 503 for all 38 s, while a direct request got 200.

**Cause:** Readiness through forwarding needs a poll's answer. Only a client's request started the polls, and a load balancer sends none to an unready router.

**Fix:** A router also polls while it cannot serve locally, whether it lacks homes or its journal.

**Test:** `tests/simulator/test_metro_changes.py::test_idle_router_without_homes_is_ready_if_it_can_forward`

**Cost:** Such a router polls each router of the other metros once a second, as an entry does.

**Failed attempts:** None.
