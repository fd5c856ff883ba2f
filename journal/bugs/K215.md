# K215: A removed metro made `forwarding set` refuse after 32 changes

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The table kept every routing, because the removed metro never settled again.

**Cause:** Each routing inherited all metros, and pruning waited for all of them.

**Fix:** The registry keeps only the latest table, so there is no limit on changes. An earlier set of voters waits only for the metros that are still listed.

**Test:** `tests/claims/test_election.py::test_removed_metro_does_not_keep_earlier_sets_through_many_changes`

**Cost:** None measured.

**Failed attempts:** None.
