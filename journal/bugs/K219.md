# K219: The dashboard showed stale and misleading slots, and the wrong error for a token

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Homes showed used slots 5 s after a power cut had stopped their work. Drained homes' slots counted as allowed. A token with an ellipsis
gave "This router is unreachable".

**Cause:** A home reports the cut before its work has stopped, and an idle link's next ping is 5 s later. The sum ignored a home's state. `fetch`
throws for a header outside Latin-1.

**Fix:** A router pings each second while a home uses more slots than it may. Drained and quarantined homes have 0 allowed slots. Such a token is sent
with placeholders, and gets the usual 401.

**Test:** `tests/simulator/test_placement.py::test_every_router_learns_that_work_has_stopped_after_a_power_cut`, and the tests of a drained home and of the dashboard in `tests/operations/test_fleet_view.py`.

**Cost:** A few more pings after a cut.

**Failed attempts:** None.
