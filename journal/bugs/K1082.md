# K1082: one repeated key made every owner dial the whole fleet

**Severity:** availability

**Issue:** After a few timeouts, all routers of a large fleet stalled together for seconds, and then needed a tenth more CPU time

**Workaround:** None needed

**Status:** fixed. Only a client's submission starts the polls, and at most 12 start in 250 ms.

**Found by:** [the run at full size](../fleet-faults.md), in which 11% of five seconds' streams were late or refused, in all metros

**Cause:** A router that queried another metro began to poll every router of the fleet, for ten minutes. An owner makes such a query when a client repeats a key.
The 190 dials stalled it and loaded their callees, so more keyed calls timed out, and their repeats reached further owners. Within three seconds all of them were dialling.

**Test:** `test_owner_does_not_poll_the_fleet_after_a_repeat_of_another_metros_key` and `test_polls_of_a_large_fleet_start_gradually_and_with_each_metro`.
