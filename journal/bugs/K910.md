# K910: Each side of a partition can use the remainder of a spend limit

**Status:** partly fixed

**Rank:** 2

**Issue:** In a partition between metros, each side can use a whole rate limit, and what remained of a spend limit

**Workaround:** Leave a margin

**Found by:** the design of [the fleet's limits](../fleet-limits.md)

**Symptom:** A tenant that sends through both sides is billed up to twice what remained.

**Cause:** Each side selects a coordinator, and neither can read the other's ledger or costs.

**Fix:** A metro that is down no longer lifts a limit: its last costs are in the stored ledger and in the registry.

**Why it remains:** No fix keeps both sides of a limit. A metro sees the same messages whether the others are down or cut off. If they are down, it must admit the tenant up to 90% of the limit. So in a partition each side does that, and together they exceed it. Dividing the remainder, or requiring a majority, would instead refuse tenants below their limits for as long as metros are down.

**Test:** `tests/simulator/test_fleet_limits.py::test_partition_keeps_a_spend_limit`, `tests/simulator/test_fleet_limits.py::test_each_side_of_a_partition_serves_and_stays_within_the_limit`
