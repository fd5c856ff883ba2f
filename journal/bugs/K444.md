# K444: A silent journal was reported as `router_stalled`

**Status:** fixed

**Found by:** one failure of `test_three_replicas_recover_from_a_lost_majority_without_an_operator`, whose logs were not kept

**Symptom:** A request got `router_stalled` in a journal outage.

**Cause:** A registry that was 2 s old without a failed read counted as the router's own stall, also while the journal had not answered yet. The simulator shows this; that it caused the test's failure is inferred.

**Fix:** The router reports a stall only if its event loop has stalled.

**Test:** `tests/simulator/test_isolated_owner.py::test_silent_journal_is_not_reported_as_a_stall_of_the_router`

**Cost:** None.

**Failed attempts:** None.
