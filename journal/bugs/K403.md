# K403: The routers of a settled metro of weight 0 were never learned

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Such a metro had a fixed tenant. After a router was added and the listed one stopped, that tenant got 503 through other metros.

**Cause:** The metro counted as unused, and both the polls and the discovery of [K208](K208.md) skipped it.

**Fix:** A metro with a fixed tenant is polled. A drained one, which may still store responses, is asked for its addresses once a minute.

**Test:** `tests/simulator/test_metro_changes.py::test_routers_of_a_metro_of_weight_0_are_learned`

**Cost:** One TLS handshake a minute from each router to each drained metro.

**Failed attempts:** None.
