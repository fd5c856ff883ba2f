# K442: A drained metro's routers were no longer learned after the next change of weights

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** As in [K403](K403.md), after one more `forwarding set`.

**Cause:** That fix relied on a routing that the table had dropped.

**Fix:** A metro that has reported routers, or that a call by ID has named, is asked too.

**Test:** `tests/simulator/test_metro_changes.py::test_routers_of_a_metro_of_weight_0_are_learned`

**Cost:** As in K403.

**Failed attempts:** None.
